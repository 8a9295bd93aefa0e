package dev.lattice.gateway.routing;

import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.function.Function;

/** Tells the sequencers what the admin commands show of this gateway. */
public final class OperatorMessages {
    private final ShardRouter router;
    private boolean stopping;

    public OperatorMessages(ShardRouter router, Function<OwnerMessage.Inspect, DocumentActivity> inspectDocument) {
        this.router = router;
        router.addListener(new ShardRouter.Listener() {
            @Override
            public void onRouteChanged(int shard) {}

            @Override
            public void onMessage(SequencerLink link, OwnerMessage message) {
                if (message instanceof OwnerMessage.Inspect inspect && link.hasCapacity()) {
                    link.send(new GatewayMessage.Inspected(inspect.inspectionId(), inspectDocument.apply(inspect)));
                }
            }

            @Override
            public void onTick() {
                // A link may open while the clients leave.
                if (stopping) {
                    announceStop();
                }
            }
        });
    }

    public void announceStop() {
        stopping = true;
        router.broadcastMessage(new GatewayMessage.Goodbye());
    }
}
