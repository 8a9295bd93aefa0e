package dev.lattice.coordination.zookeeper;

import java.net.InetSocketAddress;

/** A coordinator's host and its four consecutive ports: clients, quorum, election and control. */
public record MemberAddress(String host, int clientPort) {
    private static final int MAX_CLIENT_PORT = 65_532;

    public MemberAddress {
        if (host.isEmpty() || clientPort < 1 || clientPort > MAX_CLIENT_PORT) {
            throw new IllegalArgumentException("Coordinator address=%s:%d needs a host, and a port from 1 to %d"
                    .formatted(host, clientPort, MAX_CLIENT_PORT));
        }
    }

    /** Parses {@code host:port}. An IPv6 host is written in brackets. */
    public static MemberAddress parse(String address) {
        int separatorIndex = address.lastIndexOf(':');
        String port = address.substring(separatorIndex + 1).strip();
        if (separatorIndex < 0 || !port.matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException("Coordinator address='" + address + "' is not host:port");
        }
        return new MemberAddress(address.substring(0, separatorIndex).strip(), Integer.parseInt(port));
    }

    InetSocketAddress resolveClientAddress() {
        return new InetSocketAddress(host, clientPort);
    }

    InetSocketAddress resolveQuorumAddress() {
        return new InetSocketAddress(host, clientPort + 1);
    }

    InetSocketAddress resolveElectionAddress() {
        return new InetSocketAddress(host, clientPort + 2);
    }

    int getControlPort() {
        return clientPort + 3;
    }

    boolean overlapsPortsOf(MemberAddress other) {
        return host.equals(other.host) && clientPort <= other.getControlPort() && other.clientPort <= getControlPort();
    }

    @Override
    public String toString() {
        return host + ":" + clientPort;
    }
}
