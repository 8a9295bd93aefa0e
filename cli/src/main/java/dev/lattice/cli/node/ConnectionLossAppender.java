package dev.lattice.cli.node;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.netty.channel.unix.Errors.NativeIoException;
import java.io.EOFException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;

/**
 * Receives ZooKeeper's errors. A lost connection is part of every start, restart and
 * election, so it becomes one warning without a stack trace. Other errors reach the root logger unchanged.
 */
public final class ConnectionLossAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    @Override
    protected void append(ILoggingEvent event) {
        var loggerContext = (LoggerContext) getContext();
        if (event.getThrowableProxy() instanceof ThrowableProxy proxy && isConnectionLoss(proxy.getThrowable())) {
            loggerContext
                    .getLogger(ConnectionLossAppender.class)
                    .warn(
                            "Lost the connection to or from a coordinator: {}",
                            proxy.getThrowable().toString());
        } else {
            loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).callAppenders(event);
        }
    }

    private static boolean isConnectionLoss(Throwable failure) {
        return failure instanceof EOFException
                || failure instanceof SocketException
                || failure instanceof NativeIoException
                || failure instanceof ClosedChannelException
                || failure instanceof SocketTimeoutException;
    }
}
