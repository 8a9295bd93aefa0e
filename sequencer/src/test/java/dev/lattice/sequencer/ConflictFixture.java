package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One document on a simulated owner, which users edit by naming text of a version. Each user has one client of each kind. */
final class ConflictFixture {
    /** The user who has the role suggester. */
    private static final String SUGGESTER = "suggester";

    static final String DOCUMENT_ID = "contract";

    /** How an edit reaches the owner. */
    enum Channel {
        DECLARED_STREAM(5),
        UNDECLARED_STREAM(5),
        REQUEST(5),
        STREAM_AT_LEVEL_4(4),
        REQUEST_AT_LEVEL_4(4);

        final int featureLevel;

        Channel(int featureLevel) {
            this.featureLevel = featureLevel;
        }
    }

    final SequencerFixture node;
    final FakeGateway gateway;
    final FakeLog log;
    Channel channel;

    /** What the gateway has verified for the next edits. */
    ReadableVersions readableVersions = ReadableVersions.ALL;

    private final Map<String, Long> clientSeqs = new HashMap<>();
    private int subscriptionId;

    ConflictFixture(String text) {
        this(Channel.DECLARED_STREAM, text);
    }

    ConflictFixture(Channel channel, String text) {
        this(1, channel, text);
    }

    ConflictFixture(long seed, Channel channel, String text) {
        this(seed, SequencerSettings.DEFAULT, channel, text);
    }

    ConflictFixture(long seed, SequencerSettings settings, Channel channel, String text) {
        this.channel = channel;
        node = new SequencerFixture(seed, settings);
        gateway = node.gateway;
        log = node.log;
        node.clusterLevel.raiseTo(channel.featureLevel);
        gateway.createDocument(DOCUMENT_ID, text + "\n");
        subscriptionId = gateway.subscribe(DOCUMENT_ID).subscriptionId();
    }

    /** Returns "Pay 300500 now" in version 3, to which alice and then bob have changed "250". */
    static ConflictFixture createWithConflict(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.replaceText("bob", 1, "250", "500");
        return fixture;
    }

    static Delta createReplacement(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }

    long getSeq() {
        return log.getCommittedSeq(DOCUMENT_ID);
    }

    /** Returns version {@code seq}, or the latest one for 0, without its last newline. */
    String readText(long seq) {
        String text = DeltaCodec.decode(gateway.readContent(DOCUMENT_ID, seq).content())
                .getInsertedText();
        return text.substring(0, text.length() - 1);
    }

    /** Returns the address of the first occurrence of {@code pattern} in version {@code seq}, or of its part in square brackets. */
    Address findText(long seq, String pattern) {
        int index = readText(seq).indexOf(pattern.replace("[", "").replace("]", ""));
        assertThat(index).as("the index of %s in seq=%d", pattern, seq).isNotNegative();
        int start = pattern.indexOf('[');
        return start < 0
                ? Address.inVersion(seq, index, pattern.length())
                : Address.inVersion(seq, index + start, pattern.indexOf(']') - start - 1);
    }

    /** Returns the address of the replaced text. */
    Address replaceText(String user, long baseSeq, String pattern, String text) {
        return replaceText(user, baseSeq, pattern, text, References.NONE);
    }

    Address replaceText(String user, long baseSeq, String pattern, String text, References references) {
        Address address = findText(baseSeq, pattern);
        saveEdit(user, baseSeq, createReplacement(address.index(), address.length(), text), references);
        return address;
    }

    /** Replaces {@code pattern} by the deleted text at {@code source}, as a paste or an undo does. */
    void pasteText(String user, long baseSeq, String pattern, Address source) {
        String text = readText(source.seq()).substring(source.index(), source.index() + source.length());
        replaceText(
                user,
                baseSeq,
                pattern,
                text,
                References.fromSources(List.of(new Declaration.Source(0, false, source))));
    }

    void formatText(String user, long baseSeq, String pattern, String attribute) {
        Address address = findText(baseSeq, pattern);
        saveEdit(
                user,
                baseSeq,
                Delta.builder()
                        .retain(address.index())
                        .retain(address.length(), Attributes.of(attribute, true))
                        .build(),
                References.NONE);
    }

    void saveEdit(String user, long baseSeq, Delta edit, References references) {
        long expectedSeq = getSeq() + 1;
        sendEdit(user, baseSeq, edit, references);
        assertThat(node.simulation.runUntil(() -> getSeq() >= expectedSeq, Duration.ofSeconds(5)))
                .as("the commit of seq=%d, after %s", expectedSeq, gateway.messages)
                .isTrue();
    }

    /** Only a declared stream sends {@code references}. */
    void sendEdit(String user, long baseSeq, Delta edit, References references) {
        if (channel == Channel.REQUEST || channel == Channel.REQUEST_AT_LEVEL_4) {
            gateway.sendRequest(DOCUMENT_ID, createRequest(user, baseSeq, edit, 0));
        } else {
            byte[] declaration = channel == Channel.DECLARED_STREAM
                    ? Declaration.createPlain(baseSeq, baseSeq, null)
                            .withReferences(references)
                            .encode()
                    : new byte[0];
            submitBytes(user, baseSeq, edit, new byte[0], declaration);
        }
    }

    void submitBytes(String user, long baseSeq, Delta edit, byte[] originals, byte[] declaration) {
        long clientSeq = clientSeqs.merge(user, 1L, Long::sum);
        gateway.sendMessage(new GatewayMessage.Submit(
                subscriptionId,
                1,
                user,
                "stream-" + user,
                clientSeq,
                baseSeq,
                1,
                DeltaCodec.encode(edit),
                false,
                new Originals(originals, readableVersions),
                "",
                declaration,
                user.equals(SUGGESTER)));
    }

    DocumentRequest createRequest(String user, long baseSeq, Delta edit, long conflictId) {
        long clientSeq = clientSeqs.merge("request-" + user, 1L, Long::sum);
        var originals = new Originals(Originals.encodeEdit(clientSeq, baseSeq, edit), readableVersions);
        return new DocumentRequest.SubmitEdit(
                user,
                "request-" + user,
                clientSeq,
                baseSeq,
                DeltaCodec.encode(edit),
                originals,
                "",
                conflictId,
                user.equals(SUGGESTER));
    }

    /** Sends the two requests of a gateway, and returns the answer to the second. */
    DocumentResponse restoreVersion(String user, long seq, long baseSeq) {
        byte[] edit = ((DocumentResponse.Edit) call(new DocumentRequest.ReadRestoringEdit(seq, baseSeq))).delta();
        var originals = new Originals(Originals.encodeEdit(1, baseSeq, DeltaCodec.decode(edit)), ReadableVersions.ALL);
        return call(
                new DocumentRequest.SubmitEdit(user, "restore:" + seq + ":" + baseSeq, 1, baseSeq, edit, originals));
    }

    DocumentResponse call(DocumentRequest request) {
        return gateway.call(DOCUMENT_ID, request);
    }

    static DocumentRequest createMarkRequest(long conflictId, long seq, int start, int end) {
        return new DocumentRequest.StoreConflict(
                new Conflict(conflictId, seq, start, end, List.of("alice", "bob"), List.of()));
    }

    DocumentResponse storeMark(long conflictId, int start, int end) {
        return call(createMarkRequest(conflictId, getSeq(), start, end));
    }

    void dismissConflict(long conflictId) {
        assertThat(call(new DocumentRequest.ResolveConflict(conflictId)))
                .isInstanceOf(DocumentResponse.Committed.class);
    }

    DocumentResponse freezeDocument(long seq) {
        return call(new DocumentRequest.Freeze("admin", seq));
    }

    /** Starts a new epoch without the uncommitted records. */
    void failOver() {
        log.failOver(0);
        subscriptionId = gateway.subscribe(DOCUMENT_ID).subscriptionId();
    }

    /** An empty {@code user} stands for the history permission. */
    List<Conflict> listConflicts(String user) {
        DocumentResponse response = call(new DocumentRequest.ListConflicts(user));
        assertThat(response).isInstanceOf(DocumentResponse.Conflicts.class);
        return ((DocumentResponse.Conflicts) response).conflicts();
    }

    Conflict getOnlyConflict() {
        List<Conflict> conflicts = listConflicts("");
        assertThat(conflicts).hasSize(1);
        return conflicts.get(0);
    }

    List<String> listWordings(String user) {
        return listConflicts(user).stream()
                .flatMap(conflict -> conflict.wordings().stream())
                .map(wording -> DeltaCodec.decode(wording.content()).getInsertedText())
                .toList();
    }

    /** Returns the latest text, with each conflict in angle brackets. */
    String readMarkedText() {
        List<Conflict> conflicts = listConflicts("");
        var text = new StringBuilder(readText(0) + "\n");
        for (int index = conflicts.size() - 1; index >= 0; index--) {
            text.insert(conflicts.get(index).end(), '>')
                    .insert(conflicts.get(index).start(), '<');
        }
        return text.deleteCharAt(text.lastIndexOf("\n")).toString();
    }
}
