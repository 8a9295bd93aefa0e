package dev.lattice.log.witness;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The open delegations in one sequencer's witness record. A shard has at most one. */
final class Delegations {
    private final Map<Integer, Delegation> delegationsByShard = new TreeMap<>();

    /** Decodes the result of {@link #encodeDelegations}. */
    static Delegations decodeDelegations(String encodedDelegations) {
        var delegations = new Delegations();
        var reader = new ByteReader(Base64.getDecoder().decode(encodedDelegations));
        while (reader.hasRemaining()) {
            delegations.putDelegation(Delegation.readFrom(reader));
        }
        return delegations;
    }

    Optional<Delegation> findDelegation(int shard) {
        return Optional.ofNullable(delegationsByShard.get(shard));
    }

    void putDelegation(Delegation delegation) {
        delegationsByShard.put(delegation.shard(), delegation);
    }

    void removeDelegation(Delegation delegation) {
        delegationsByShard.remove(delegation.shard(), delegation);
    }

    void removeDelegations(Predicate<Delegation> isObsolete) {
        delegationsByShard.values().removeIf(isObsolete);
    }

    String encodeDelegations() {
        var writer = new ByteWriter();
        delegationsByShard.values().forEach(delegation -> delegation.writeTo(writer));
        return Base64.getEncoder().encodeToString(writer.toByteArray());
    }
}
