package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
        var context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        var appender = new AuditAppender();
        appender.setContext(context);
        appender.setQueueSize(2);
        appender.addAppender(consumer);
        consumer.start();
        appender.start();
        var logger = context.getLogger("audit");
        logger.addAppender(appender);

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
}
