package dev.lattice.cli.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;

/** Queues audit records. An event loop must not wait for their consumer, so a full queue drops them, and later says how many. */
public final class AuditAppender extends AsyncAppender {
    private long droppedCount;

    public AuditAppender() {
        setDiscardingThreshold(0);
        setNeverBlock(true);
    }

    @Override
    protected synchronized void append(ILoggingEvent event) {
        if (getRemainingCapacity() < (droppedCount == 0 ? 1 : 2)) {
            droppedCount++;
            return;
        }
        if (droppedCount > 0) {
            String record = "{\"timestamp\":%d,\"loggerName\":\"%s\",\"action\":\"drop\",\"count\":%d}"
                    .formatted(event.getTimeStamp(), event.getLoggerName(), droppedCount);
            var logger = ((LoggerContext) getContext()).getLogger(event.getLoggerName());
            super.append(new LoggingEvent(AuditAppender.class.getName(), logger, Level.WARN, record, null, null));
            droppedCount = 0;
        }
        super.append(event);
    }
}
