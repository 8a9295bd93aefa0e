package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.joran.spi.JoranException;
import ch.qos.logback.core.read.ListAppender;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.junit.jupiter.api.Test;

class ConnectionLossAppenderTest {
    @Test
    void nodeLogsStackTraceOnlyForErrorsOtherThanLostConnection() throws JoranException {
        var context = new LoggerContext();
        var configurator = new JoranConfigurator();
        configurator.setContext(context);
        configurator.doConfigure(getClass().getResource("/logback-node.xml"));
        var output = new ListAppender<ILoggingEvent>();
        output.start();
        Logger rootLogger = context.getLogger(Logger.ROOT_LOGGER_NAME);
        rootLogger.detachAndStopAllAppenders();
        rootLogger.addAppender(output);

        context.getLogger(LearnerHandler.class).error("Unexpected exception", new EOFException());
        context.getLogger(ClientCnxnSocketNetty.class)
                .error("Unexpected throwable", new SocketException("Connection reset"));
        context.getLogger(LearnerHandler.class).error("Unexpected exception", new IOException("Input/output error"));

        assertThat(output.list)
                .extracting(ILoggingEvent::getLevel, event -> event.getThrowableProxy() != null)
                .containsExactly(tuple(Level.WARN, false), tuple(Level.WARN, false), tuple(Level.ERROR, true));
    }
}
