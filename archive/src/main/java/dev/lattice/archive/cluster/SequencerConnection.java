package dev.lattice.archive.cluster;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.sequencer.admin.AdminRequest;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A blocking admin link to one sequencer, for one thread. */
public final class SequencerConnection implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_IDLE_POLL_COUNT = 15;
    private static final Duration MAX_RECEIVE_GAP = Duration.ofSeconds(2);
    private static final byte[] CLOSED = {};

    private final EventLoop loop;
    private final String nodeId;
    private final Throttle throttle;
    private final Duration pollInterval;
    private final Link link;

    /** Confined to the event loop. */
    private long readCount;

    private volatile long receivingEndNanos = System.nanoTime();

    /** Holds one response, and the closure after it. */
    private final BlockingQueue<byte[]> responses = new ArrayBlockingQueue<>(2);

    /** Connects without a limit on the rate. */
    public SequencerConnection(EventLoop loop, Network network, NodeRecord node) {
        this(loop, network, node, new Throttle(Double.POSITIVE_INFINITY));
    }

    SequencerConnection(EventLoop loop, Network network, NodeRecord node, Throttle throttle) {
        this(loop, network, node, throttle, POLL_INTERVAL);
    }

    SequencerConnection(EventLoop loop, Network network, NodeRecord node, Throttle throttle, Duration pollInterval) {
        this.pollInterval = pollInterval;
        this.loop = loop;
        this.nodeId = node.nodeId();
        this.throttle = throttle;
        var listener = new LinkListener() {
            @Override
            public void onBytesReceived(Link source) {
                readCount++;
                receivingEndNanos = System.nanoTime() + MAX_RECEIVE_GAP.toNanos();
            }

            @Override
            public void onFrame(Link source, ByteReader frame) {
                responses.add(frame.readRaw(frame.getRemainingBytes()));
            }

            @Override
            public void onClose(Link source) {
                responses.add(CLOSED);
            }
        };
        link = CompletableFuture.supplyAsync(
                        () -> network.connect(node.address(), Network.Service.ADMIN, listener), loop::execute)
                .join();
    }

    String getNodeId() {
        return nodeId;
    }

    /** Returns whether bytes have arrived within {@link #MAX_RECEIVE_GAP}. Thread-safe. */
    boolean isReceiving() {
        return System.nanoTime() - receivingEndNanos < 0;
    }

    /** Returns the result of {@code request}. After a {@link RetryableException}, use a new connection. */
    public ByteReader sendRequest(AdminRequest request) throws InterruptedException {
        byte[] frame = request.toBytes();
        loop.execute(() -> link.send(writer -> writer.writeRaw(frame)));
        long startNanos = System.nanoTime();
        byte[] response = waitForResponse();
        Duration waitTime = Duration.ofNanos(System.nanoTime() - startNanos);
        if (response == null || response.length == 0) {
            throw new RetryableException("Sequencer " + nodeId + " does not answer", waitTime);
        }
        throttle.waitForBytes((long) frame.length + response.length);
        return openResult(new ByteReader(response), waitTime);
    }

    /** Returns the result in an answer that took {@code waitTime}, or throws its failure. */
    public ByteReader openResult(ByteReader reader, Duration waitTime) {
        if (reader.readBoolean()) {
            return reader;
        }
        var failure = (DocumentResponse.Failure) DocumentResponse.readFrom(reader);
        String message = "Sequencer " + nodeId + ": " + failure.message();
        throw failure.code().isRetryable() && failure.code() != ErrorCode.INTERNAL_ERROR
                ? new RetryableException(message, waitTime)
                : new RequestFailedException(message, failure.code());
    }

    @Override
    public void close() {
        loop.execute(link::close);
    }

    /** Returns null once the link has been idle for the timeout. On a slow link, one large value takes longer than that. */
    private byte @Nullable [] waitForResponse() throws InterruptedException {
        long previousTrafficCount = -1;
        for (int idlePollCount = 0; idlePollCount < MAX_IDLE_POLL_COUNT; ) {
            byte[] response = responses.poll(pollInterval.toNanos(), TimeUnit.NANOSECONDS);
            if (response != null) {
                return response;
            }
            long trafficCount = CompletableFuture.supplyAsync(
                            () -> readCount + link.countSegments().sentCount(), loop::execute)
                    .join();
            idlePollCount = trafficCount == previousTrafficCount ? idlePollCount + 1 : 1;
            previousTrafficCount = trafficCount;
        }
        return null;
    }
}
