package dev.lattice.sequencer;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Function;

/** An admin link to the node under test. */
final class FakeAdminClient {
    private final Simulation simulation;
    private final Link link;
    private final ArrayDeque<byte[]> responses = new ArrayDeque<>();

    FakeAdminClient(SequencerFixture fixture) {
        simulation = fixture.simulation;
        link = fixture.network
                .attachProcess(new SimulatedProcess(simulation, "admin"))
                .connect(SequencerFixture.NODE_ID, Network.Service.ADMIN, new LinkListener() {
                    @Override
                    public void onFrame(Link source, ByteReader frame) {
                        responses.add(frame.readRaw(frame.getRemainingBytes()));
                    }

                    @Override
                    public void onClose(Link source) {}
                });
    }

    /** Returns the result that {@code readResult} decodes, or the {@link ErrorCode} of a failure. */
    Object sendRequest(AdminRequest request, Function<ByteReader, ?> readResult) {
        link.send(request);
        simulation.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(5));
        return decodeResponse(new ByteReader(responses.remove()), readResult);
    }

    static Object decodeResponse(ByteReader response, Function<ByteReader, ?> readResult) {
        return response.readBoolean()
                ? readResult.apply(response)
                : FakeGateway.getErrorCode(DocumentResponse.readFrom(response));
    }
}
