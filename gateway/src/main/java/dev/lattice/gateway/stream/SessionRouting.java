package dev.lattice.gateway.stream;

import dev.lattice.gateway.routing.ClientRoutes;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;

/** Tells one client which gateway to use, and when to leave this one. */
final class SessionRouting {
    private static final byte[] EMPTY = {};

    private final StreamContext context;
    private final ClientSession session;
    private int followedKey;
    private boolean needsMoveMessage;
    private boolean lacksRoute;
    private boolean hasProvisionalRoute;
    private boolean moving;

    SessionRouting(StreamContext context, ClientSession session) {
        this.context = context;
        this.session = session;
    }

    void handleOpen(ClientMessage.Open open) {
        followedKey = open.routeKey();
        needsMoveMessage = open.gatewayChoice() == GatewayChoice.UNSTATED;
    }

    boolean isMoving() {
        return moving;
    }

    boolean lacksRoute() {
        return lacksRoute;
    }

    /** Returns true once after a redirect was withheld because the document was idle. */
    boolean takeWithheldRedirect() {
        boolean wasWithheld = hasProvisionalRoute;
        hasProvisionalRoute = false;
        return wasWithheld;
    }

    /** Sends the first route, which must follow the snapshot: a client that moved earlier would load it twice. */
    void sendFirstRoute() {
        sendRoute(followedKey);
    }

    /** Returns the first route of a session without a snapshot, which travels with OPENED, or no bytes. */
    byte[] encodeFirstRoute() {
        return encodeRoute(followedKey);
    }

    /** Sends a new route, for which the client's earlier choice no longer counts. */
    void sendChangedRoute() {
        sendRoute(0);
    }

    void sendMove() {
        moving = true;
        ServerMessage message =
                needsMoveMessage ? new ServerMessage.Move() : context.routes().createMoveRoute(session.getDocumentId());
        session.sendControl(message.toBytes());
    }

    private void sendRoute(int routeKey) {
        byte[] route = session.isPastSnapshot() ? encodeRoute(routeKey) : EMPTY;
        if (route.length > 0) {
            session.sendControl(route);
        }
    }

    private byte[] encodeRoute(int routeKey) {
        DocumentStream stream = session.getStream();
        // A redirect costs a handshake, and most clients of an idle document close it without an edit.
        boolean mayRedirect = stream.isActive()
                || !context.batchDelay().isOverBudget(context.loop().getNanoTime());
        ServerMessage.Route route =
                context.routes().findRoute(stream.getDocumentId(), routeKey, stream.countSessions(), mayRedirect);
        lacksRoute = route == null;
        hasProvisionalRoute = route != null && route.key() == ClientRoutes.PROVISIONAL_KEY;
        if (route == null) {
            return EMPTY;
        }
        context.metrics().redirects.increment(route.redirects() ? 1 : 0);
        return route.toBytes();
    }
}
