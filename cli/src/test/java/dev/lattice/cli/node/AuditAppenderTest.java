package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.AppenderBase;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuditAppenderTest {
    @Test
    void countsTheRecordsThatAStalledConsumerLoses() throws InterruptedException {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        var resumption = new CompletableFuture<Boolean>();
        var consumer = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                lines.add(event.getFormattedMessage());
                resumption.join();
            }
        };
        AuditAppender appender = startAppender(consumer);
        Logger logger = createLogger(appender);

        logger.info("first");
        assertThat(lines.take()).isEqualTo("first");
        Stream.of("second", "third", "lost", "lost", "lost").forEach(logger::info);
        resumption.complete(true);
        assertThat(List.of(lines.take(), lines.take())).containsExactly("second", "third");
        logger.info("last");

        assertThat(lines.take()).endsWith("\"action\":\"drop\",\"count\":3}");
        assertThat(lines.take()).isEqualTo("last");
        appender.stop();
    }

    @Test
    @ExpectedToFail(
            value = "A request is answered while its record is only in the queue, which a crash loses",
            withExceptions = AssertionError.class)
    void recordIsWrittenBeforeItsRequestIsAnswered() {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        var resumption = new CompletableFuture<Boolean>().completeOnTimeout(true, 5, TimeUnit.SECONDS);
        var consumer = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                resumption.join();
                lines.add(event.getFormattedMessage());
            }
        };
        AuditAppender appender = startAppender(consumer);

        createLogger(appender).info("deletion");
        List<String> writtenLines = List.copyOf(lines);
        resumption.complete(true);
        appender.stop();

        assertThat(writtenLines).containsExactly("deletion");
    }

    private static AuditAppender startAppender(Appender<ILoggingEvent> consumer) {
        var context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        var appender = new AuditAppender();
        appender.setContext(context);
        appender.setQueueSize(2);
        appender.addAppender(consumer);
        consumer.start();
        appender.start();
        return appender;
    }

    private static Logger createLogger(AuditAppender appender) {
        Logger logger = ((LoggerContext) appender.getContext()).getLogger("audit");
        logger.addAppender(appender);
        return logger;
    }
}
