package dev.lattice.history;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.history.Version;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Relates versions to time by scanning a document's entries. Their times need not ascend, because an owner's clock may step
 * and owners change, so no binary search is possible.
 */
public final class Timeline {
    private static final long MAX_PAUSE_MILLIS = TimeUnit.MINUTES.toMillis(2);
    private static final long MAX_RUN_MILLIS = TimeUnit.MINUTES.toMillis(15);
    private static final int MAX_USER_COUNT = 8;

    /** Exceeds every UTC offset, which is the error of a clock that was set to local time. */
    private static final long MAX_CLOCK_SKEW_MILLIS = TimeUnit.HOURS.toMillis(15);

    /** Users who alternate faster than this are typing together. */
    private static final long MAX_TURN_PAUSE_MILLIS = TimeUnit.SECONDS.toMillis(10);

    /** About a clause. */
    private static final int MIN_LARGE_DELETION_LENGTH = 200;

    private final Map<Long, String> names;
    private final DocumentRequest.ListVersions request;
    private final ArrayDeque<Version> versions = new ArrayDeque<>();
    private final List<String> runUsers = new ArrayList<>();

    /** The first users since the last long pause. */
    private final List<String> sessionUsers = new ArrayList<>();

    private long previousTimeMillis;
    private String previousUser = "";
    private boolean isAfterRestore;

    private Timeline(Map<Long, String> names, DocumentRequest.ListVersions request) {
        this.names = names;
        this.request = request;
    }

    /**
     * Returns the last version that contains no entry stamped after {@code timeMillis}, or 0 if there is none. A stamp far
     * after {@code nowMillis} is wrong, so a later entry's stamp decides for it. If {@code timeMillis} is that far
     * ahead too, {@code nowMillis} may be behind, and every stamp counts.
     */
    public static long findVersion(DocumentReader reader, long lastSeq, long timeMillis, long nowMillis) {
        long maxPlausibleMillis = nowMillis + MAX_CLOCK_SKEW_MILLIS;
        boolean trustsClock = timeMillis <= maxPlausibleMillis;
        long[] foundSeq = {0};
        reader.visitEntries(0, lastSeq, (seq, entry) -> {
            if (entry.timeMillis() <= timeMillis) {
                foundSeq[0] = seq;
            }
            return foundSeq[0] == seq || (trustsClock && entry.timeMillis() > maxPlausibleMillis);
        });
        return foundSeq[0];
    }

    /** Lists, latest first, version {@code firstSeq}, the named versions and the last version of each run of edits. */
    public static List<Version> listVersions(
            DocumentReader reader, long headSeq, DocumentRequest.ListVersions request) {
        long lastSeq = Math.max(0, Math.min(headSeq, request.beforeSeq() - 1));
        if (lastSeq < request.firstSeq()) {
            return List.of();
        }
        // One more than is listed, because a name also ends the run before the first listed version.
        var names = new HashMap<>(reader.readVersionNames(lastSeq, request.maxCount() + 1));
        var timeline = new Timeline(names, request);
        // The entry after lastSeq tells whether a run ends there.
        reader.visitEntries(request.firstSeq() - 1, Math.min(headSeq, lastSeq + 1), (seq, entry) -> {
            timeline.addEntry(seq, entry);
            return true;
        });
        if (lastSeq == headSeq) {
            timeline.finishRun(lastSeq);
        }
        return List.copyOf(timeline.versions);
    }

    /** Returns one page of authors. */
    public static List<Author> listAuthors(DocumentReader reader, long headSeq, DocumentRequest.ListAuthors request) {
        List<Author> page = reader.readAuthors(request.afterUser());
        if (request.firstSeq() == 1) {
            return page;
        }
        Set<String> users = new HashSet<>();
        reader.visitEntries(Math.min(request.firstSeq(), headSeq), headSeq, (seq, entry) -> {
            users.add(entry.user());
            return true;
        });
        List<Author> authors = new ArrayList<>();
        while (!page.isEmpty() && authors.size() < Author.PAGE_SIZE) {
            page.stream()
                    .filter(author -> users.contains(author.user()))
                    .limit(Author.PAGE_SIZE - authors.size())
                    .forEach(authors::add);
            page = reader.readAuthors(page.get(page.size() - 1).user());
        }
        return authors;
    }

    private void addEntry(long seq, Entry entry) {
        long timeMillis = entry.timeMillis();
        long pauseMillis = Math.abs(timeMillis - previousTimeMillis);
        boolean isRestore = RestoreClientId.isRestore(entry.clientId());
        if (pauseMillis > MAX_PAUSE_MILLIS) {
            sessionUsers.clear();
        }
        boolean joinsSession = Author.isVisible(seq, request.firstSeq()) && addUser(sessionUsers, entry.user());
        boolean startsRun = seq == request.firstSeq() + 1
                || joinsSession
                || (pauseMillis > MAX_TURN_PAUSE_MILLIS && !entry.user().equals(previousUser))
                || timeMillis / MAX_RUN_MILLIS != previousTimeMillis / MAX_RUN_MILLIS
                || names.containsKey(seq - 1)
                || isRestore
                || isAfterRestore;
        if (seq > request.firstSeq() && (startsRun || isLargeDeletion(entry))) {
            finishRun(seq - 1);
        }
        if (Author.isVisible(seq, request.firstSeq())) {
            addUser(runUsers, entry.user());
        }
        previousTimeMillis = timeMillis;
        previousUser = entry.user();
        isAfterRestore = isRestore;
    }

    private static boolean addUser(List<String> users, String user) {
        return users.size() < MAX_USER_COUNT && !users.contains(user) && users.add(user);
    }

    private static boolean isLargeDeletion(Entry entry) {
        Delta edit = DeltaCodec.decode(entry.delta());
        return edit.getInsertedLength() - edit.getLengthChange() >= MIN_LARGE_DELETION_LENGTH;
    }

    private void finishRun(long seq) {
        String name = names.getOrDefault(seq, "");
        if (!name.isEmpty() || !request.namedOnly()) {
            versions.addFirst(new Version(seq, previousTimeMillis, name, List.copyOf(runUsers)));
        }
        if (versions.size() > request.maxCount()) {
            versions.removeLast();
        }
        runUsers.clear();
    }
}
