package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.netty.ClusterCredentials;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators of a cluster, and the credentials with which to reach them.
 *
 * @param members in the same order on every coordinator, because the index is the ZooKeeper server ID
 * @param credentials null for plain TCP, which coordinators accept only on loopback
 */
public record Ensemble(
        List<MemberAddress> members, @Nullable ClusterCredentials credentials) {
    public Ensemble {
        members = List.copyOf(members);
        if (members.size() != 1 && members.size() != 3 && members.size() != 5) {
            throw new IllegalArgumentException("A cluster has 1, 3 or 5 coordinators, but coordinators=" + members);
        }
        for (int index = 0; index < members.size(); index++) {
            if (members.subList(0, index).stream().anyMatch(members.get(index)::overlapsPortsOf)) {
                throw new IllegalArgumentException(
                        "Each coordinator uses 4 consecutive ports, which overlap in coordinators=" + members);
            }
        }
    }

    /** Parses a comma-separated list of {@code host:port}. */
    public static Ensemble parse(String addresses, @Nullable ClusterCredentials credentials) {
        return new Ensemble(
                Arrays.stream(addresses.split(",", -1))
                        .map(MemberAddress::parse)
                        .toList(),
                credentials);
    }

    int getMajoritySize() {
        return members.size() / 2 + 1;
    }

    /** Returns the member with {@code address}, or throws {@link IllegalArgumentException}. */
    MemberAddress getMember(String address) {
        MemberAddress member = MemberAddress.parse(address);
        if (!members.contains(member)) {
            throw new IllegalArgumentException("address=" + address + " is not one of coordinators=" + members);
        }
        return member;
    }
}
