package dev.lattice.loadgen.http;

import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.check.DocumentReader.StoredContent;
import dev.lattice.loadgen.measure.RunClock;
import java.util.ArrayList;
import java.util.List;

/** Comments on one document: threads that all sides see, spread evenly over its text, and then replies to them. */
public final class CommentWriter {
    private static final String TEXT = "We can accept this if the cap in clause 12.3 stays at twelve months of fees.";
    private static final int MIN_RANGE_LENGTH = 40;
    private static final int REPLIES_PER_SECOND = 2;

    private final GatewayApi api;
    private final String commentsPath;
    private final List<String> threadIds = new ArrayList<>();

    /** Creates {@code threadCount} threads, which must be at least one. */
    public CommentWriter(GatewayApi api, String documentId, int threadCount) {
        this.api = api;
        commentsPath = documentId + "/comments";
        StoredContent version = api.readContent(documentId);
        String text = version.content().getInsertedText();
        for (long index = 0; index < threadCount; index++) {
            // Both ends are at a space or an end of the text, so that neither splits a surrogate pair.
            int start = Math.max(0, text.lastIndexOf(' ', (int) (index * text.length() / threadCount)));
            int end = text.indexOf(' ', start + MIN_RANGE_LENGTH);
            String thread = BenchJson.MAPPER
                    .createObjectNode()
                    .put("seq", version.seq())
                    .put("start", start)
                    .put("end", end < 0 ? text.length() : end)
                    .put("text", TEXT)
                    .toString();
            threadIds.add(
                    api.sendChange("POST", commentsPath, thread).required("id").asText());
        }
    }

    /** Replies to the threads in turn, and returns the number of replies at {@code stopSecond} of {@code clock}. */
    public int writeReplies(RunClock clock, int stopSecond) throws InterruptedException {
        String reply = BenchJson.MAPPER.createObjectNode().put("text", TEXT).toString();
        int replyCount = 0;
        for (; clock.getElapsedSeconds() < stopSecond; replyCount++) {
            api.sendChange(
                    "POST", commentsPath + "/" + threadIds.get(replyCount % threadIds.size()) + "/replies", reply);
            Thread.sleep(1000 / REPLIES_PER_SECOND);
        }
        return replyCount;
    }
}
