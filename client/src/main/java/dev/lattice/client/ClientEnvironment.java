package dev.lattice.client;

import dev.lattice.runtime.EventLoop;

/** What the clients of one event loop share. */
public record ClientEnvironment(EventLoop loop, ClientTransport transport, ClientSettings settings) {}
