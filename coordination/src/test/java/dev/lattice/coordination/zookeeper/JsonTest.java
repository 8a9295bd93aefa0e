package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.StoredRevocation;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void readsRevocationsOfFirstRelease() {
        String json = "{\"revocations\":[{\"user\":\"ann\",\"documentId\":\"deal\",\"issuedBeforeMillis\":5}]}";

        assertThat(Json.decodeValue(json.getBytes(StandardCharsets.UTF_8), RevocationBucket.class)
                        .revocations())
                .containsExactly(new StoredRevocation("ann", "deal", 5, StoredRevocation.OPERATOR));
    }
}
