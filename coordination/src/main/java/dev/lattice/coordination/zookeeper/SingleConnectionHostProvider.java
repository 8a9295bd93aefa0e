package dev.lattice.coordination.zookeeper;

import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.zookeeper.client.HostProvider;

/**
 * Keeps ZooKeeper's client from reconnecting, which it has no option for. It would send a queued write, whose expected
 * version it has read on the lost connection, to coordinators that may have reused that version.
 */
final class SingleConnectionHostProvider implements HostProvider {
    private final HostProvider delegate;
    private volatile boolean hasConnected;

    SingleConnectionHostProvider(HostProvider delegate) {
        this.delegate = delegate;
    }

    @Override
    public int size() {
        return delegate.size();
    }

    /** A connection to an unresolved address fails without a lookup or a packet. */
    @Override
    public InetSocketAddress next(long spinDelayMillis) {
        return hasConnected ? InetSocketAddress.createUnresolved("0.0.0.0", 0) : delegate.next(spinDelayMillis);
    }

    @Override
    public void onConnected() {
        hasConnected = true;
    }

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> addresses, InetSocketAddress currentHost) {
        throw new UnsupportedOperationException("A session has one member");
    }
}
