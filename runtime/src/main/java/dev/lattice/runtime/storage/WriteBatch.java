package dev.lattice.runtime.storage;

import java.util.ArrayList;
import java.util.List;

/** Changes that a {@link KeyValueStore} applies atomically and in order. */
public final class WriteBatch {
    /** One change. */
    public sealed interface Mutation {}

    /** Sets the value of a key. */
    public record Put(byte[] key, byte[] value) implements Mutation {}

    /** Removes a key. */
    public record Delete(byte[] key) implements Mutation {}

    /** Removes the keys in {@code [startKey, endKey)}. Range tombstones slow down reads, so use it rarely. */
    public record DeleteRange(byte[] startKey, byte[] endKey) implements Mutation {}

    private final List<Mutation> mutations = new ArrayList<>();
    private final List<LostRanges.Range> lostRanges = new ArrayList<>();

    public WriteBatch put(byte[] key, byte[] value) {
        mutations.add(new Put(key, value));
        return this;
    }

    public WriteBatch delete(byte[] key) {
        mutations.add(new Delete(key));
        return this;
    }

    public WriteBatch deleteRange(byte[] startKey, byte[] endKey) {
        mutations.add(new DeleteRange(startKey, endKey));
        return this;
    }

    /** After all mutations, makes reads that depend on {@code [startKey, endKey)} report corruption, until a deletion covers them. */
    public WriteBatch markLost(byte[] startKey, byte[] endKey) {
        lostRanges.add(new LostRanges.Range(startKey, endKey));
        return this;
    }

    public List<LostRanges.Range> getLostRanges() {
        return lostRanges;
    }

    public List<Mutation> getMutations() {
        return mutations;
    }
}
