package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SuggesterMarkTest {
    @Test
    @ExpectedToFail(
            value =
                    "The owner cannot tell a suggester's markedRanges from those of edits that the SDK has converted to suggestions",
            withExceptions = AssertionError.class)
    void suggesterOpensNoConflictOnUnrelatedText() {
        var fixture = new RouteFixture(RouteFixture.ADMIN);
        ScriptedGateway gateway = fixture.gateway;
        fixture.sendRequest(
                RouteFixture.ADMIN, fixture.createRequest("DELETE /v1/documents/{id}/conflicts/{conflictId}"));
        byte[] declaration = Declaration.createPlain(RouteFixture.HEAD_SEQ, RouteFixture.HEAD_SEQ, null)
                .withReferences(new Declaration.References(
                        List.of(), List.of(), List.of(), null, List.of(), List.of(new Declaration.Range(4, 3))))
                .encode();
        byte[] payload = new ByteWriter()
                .writeRaw(DeltaCodec.encode(Delta.insertAt(12, "!", Attributes.of("ins", "a:sam"))))
                .writeRaw(declaration)
                .toByteArray();

        gateway.sendMessage(
                fixture.openStream(RouteFixture.createGrant("sam", Role.SUGGESTER, false)),
                new ClientMessage.Submit(1, RouteFixture.HEAD_SEQ, 1, payload, false, 0, declaration.length));

        ApiResponse list = gateway.sendRequest(RouteFixture.ADMIN, "GET", RouteFixture.PATH + "/conflicts", "");
        assertThat(RouteFixture.parseBody(list).get("conflicts")).isEmpty();
    }
}
