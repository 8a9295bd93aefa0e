package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The client rules of docs/integrators/protocol.md, on a live link that delays, reorders, duplicates and loses submissions. */
final class ModelClient {
    private static final int WINDOW_SIZE = 8;
    private static final long RESEND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    final Document content;
    final List<Integer> typedCharacters = new ArrayList<>();
    long seq = 1;

    private final SequencerFixture fixture;
    private final FakeGateway gateway;
    private final String documentId;
    private final String clientId;
    private final RandomGenerator random;
    private final List<Delta> pendingEdits = new ArrayList<>();
    private final List<Boolean> continuationFlags = new ArrayList<>();
    private final TreeMap<Long, Entry> receivedEntries = new TreeMap<>();
    private long receivedSeq = 1;
    private long acknowledgedClientSeq;
    private long attempt;
    private long resendAtSeq = -1;
    private long lastProgressAtNanos;
    private int subscriptionId;
    private long gapRequestId;

    ModelClient(SequencerFixture fixture, String documentId, String clientId, String initialText) {
        this.fixture = fixture;
        this.documentId = documentId;
        this.clientId = clientId;
        gateway = new FakeGateway(fixture.simulation, fixture.network, clientId);
        gateway.messageListener = this::handleMessage;
        random = fixture.simulation.getRandom().split();
        content = Document.fromText(initialText);
        subscriptionId = gateway.requestSubscription(documentId);
    }

    boolean isSaved() {
        return pendingEdits.isEmpty();
    }

    /** Makes an edit, which may insert {@code uniqueCharacter}. */
    void typeEdit(int uniqueCharacter) {
        if (pendingEdits.size() >= WINDOW_SIZE) {
            return;
        }
        int index = random.nextInt(content.getLength());
        int length = Math.min(random.nextInt(4), content.getLength() - 1 - index);
        DeltaBuilder builder = Delta.builder().retain(index);
        int kind = random.nextInt(10);
        if (kind < 7) {
            builder.insert(Character.toString(uniqueCharacter));
            typedCharacters.add(uniqueCharacter);
        }
        if (kind == 6 || kind == 7) {
            builder.delete(length);
        } else if (kind > 7) {
            builder.retain(length, Attributes.of("script", kind == 8 ? "sub" : "super"));
        }
        Delta edit = builder.build();
        content.apply(edit);
        if (pendingEdits.isEmpty()) {
            lastProgressAtNanos = fixture.simulation.getNanoTime();
        }
        pendingEdits.add(edit);
        // Copies must converge whichever edits a client flags.
        continuationFlags.add(random.nextBoolean());
        if (resendAtSeq < 0) {
            sendEdit(pendingEdits.size() - 1);
        }
    }

    /** Applies up to {@code maxCount} received entries, so that a client can lag its link. */
    void advanceClient(int maxCount) {
        readGap();
        for (int count = 0; count < maxCount && receivedEntries.containsKey(seq + 1); count++) {
            applyEntry(Objects.requireNonNull(receivedEntries.remove(++seq)));
        }
        boolean hasTimedOut = fixture.simulation.getNanoTime() - lastProgressAtNanos > RESEND_TIMEOUT_NANOS;
        if ((resendAtSeq >= 0 && seq >= resendAtSeq) || (!isSaved() && hasTimedOut)) {
            resendAtSeq = -1;
            attempt++;
            lastProgressAtNanos = fixture.simulation.getNanoTime();
            IntStream.range(0, pendingEdits.size()).forEach(this::sendEdit);
        }
    }

    private void readGap() {
        if (gapRequestId != 0 && gateway.hasResponse(gapRequestId)) {
            if (gateway.awaitResponse(gapRequestId) instanceof DocumentResponse.Entries page) {
                receiveEntries(page.firstSeq(), page.entries());
            }
            gapRequestId = 0;
        }
        if (gapRequestId == 0 && seq < receivedSeq && !receivedEntries.containsKey(seq + 1)) {
            gapRequestId =
                    gateway.sendRequest(documentId, new DocumentRequest.ReadEntries(seq, random.nextInt(1, 100)));
        }
    }

    private void applyEntry(Entry entry) {
        if (entry.clientId().equals(clientId)) {
            assertThat(entry.clientSeq()).isEqualTo(++acknowledgedClientSeq);
            assertThat(DeltaCodec.decode(entry.delta())).isEqualTo(pendingEdits.remove(0));
            continuationFlags.remove(0);
            lastProgressAtNanos = fixture.simulation.getNanoTime();
            return;
        }
        Delta remote = DeltaCodec.decode(entry.delta());
        for (int index = 0; index < pendingEdits.size(); index++) {
            Delta pending = pendingEdits.get(index);
            pendingEdits.set(index, remote.transformSubmitted(pending, continuationFlags.get(index)));
            remote = pending.transformLogged(remote, continuationFlags.get(index));
        }
        content.apply(remote);
    }

    private void sendEdit(int index) {
        var submit = new GatewayMessage.Submit(
                subscriptionId,
                1,
                "user",
                clientId,
                acknowledgedClientSeq + index + 1,
                seq,
                attempt,
                DeltaCodec.encode(pendingEdits.get(index)),
                continuationFlags.get(index),
                Originals.NONE);
        if (random.nextInt(30) > 0) {
            gateway.sendMessage(submit);
        }
        if (random.nextInt(10) == 0) {
            gateway.process.schedule(
                    random.nextLong(RESEND_TIMEOUT_NANOS),
                    () -> gateway.sendMessage(new GatewayMessage.Submit(
                            subscriptionId,
                            1,
                            "user",
                            clientId,
                            submit.clientSeq(),
                            submit.baseSeq(),
                            submit.attempt(),
                            submit.delta(),
                            submit.continuation(),
                            Originals.NONE)));
        }
    }

    private void handleMessage(OwnerMessage message) {
        assertThat(message).isNotInstanceOf(OwnerMessage.Rejected.class);
        if (message instanceof OwnerMessage.Subscribed subscribed) {
            learnSeq(subscribed.headSeq());
            resendAtSeq = subscribed.headSeq();
        } else if (message instanceof OwnerMessage.SubscriptionEnded) {
            subscriptionId = gateway.requestSubscription(documentId);
        } else if (message instanceof OwnerMessage.Entries entries) {
            assertThat(entries.firstSeq()).as("each entry is sent once").isGreaterThan(receivedSeq);
            learnSeq(entries.firstSeq() + entries.entries().size() - 1);
            receiveEntries(entries.firstSeq(), entries.entries());
        } else if (message instanceof OwnerMessage.Resend resend) {
            assertCommitted(resend.minBaseSeq());
            resendAtSeq = resend.attempt() == attempt ? resend.minBaseSeq() : resendAtSeq;
        } else if (message instanceof OwnerMessage.Checksum checksum && checksum.seq() == seq && isSaved()) {
            assertThat(checksum.checksum()).isEqualTo(content.getChecksum());
        }
    }

    private void receiveEntries(long firstSeq, List<byte[]> entries) {
        assertCommitted(firstSeq + entries.size() - 1);
        for (int index = 0; index < entries.size(); index++) {
            if (firstSeq + index > seq) {
                receivedEntries.put(firstSeq + index, Entry.readFrom(new ByteReader(entries.get(index))));
            }
        }
    }

    private void learnSeq(long learnedSeq) {
        assertCommitted(learnedSeq);
        receivedSeq = learnedSeq;
    }

    private void assertCommitted(long learnedSeq) {
        assertThat(learnedSeq).isLessThanOrEqualTo(fixture.log.getCommittedSeq(documentId));
    }
}
