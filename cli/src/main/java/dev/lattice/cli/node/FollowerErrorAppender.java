package dev.lattice.cli.node;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.EOFException;
import java.net.SocketException;
import java.net.SocketTimeoutException;

/**
 * Receives the errors of a ZooKeeper leader's connections to its followers. A lost connection is part of every restart and
 * election, so it becomes one warning without a stack trace. Other errors reach the root logger unchanged.
 */
public final class FollowerErrorAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    @Override
    protected void append(ILoggingEvent event) {
        var loggerContext = (LoggerContext) getContext();
        if (event.getThrowableProxy() instanceof ThrowableProxy proxy && isConnectionLoss(proxy.getThrowable())) {
            loggerContext
                    .getLogger(FollowerErrorAppender.class)
                    .warn(
                            "Lost the connection to a following coordinator: {}",
                            proxy.getThrowable().toString());
        } else {
            loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).callAppenders(event);
        }
    }

    private static boolean isConnectionLoss(Throwable failure) {
        return failure instanceof EOFException
                || failure instanceof SocketException
                || failure instanceof SocketTimeoutException;
    }
}
