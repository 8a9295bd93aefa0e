package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnsembleTest {
    @Test
    void parsesNamesAndAddresses() {
        assertThat(Ensemble.parse("a:7000, a:7004,[::1]:7000", null).members())
                .containsExactly(
                        new MemberAddress("a", 7000), new MemberAddress("a", 7004), new MemberAddress("[::1]", 7000));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a|is not host:port",
                "a:1,b:1,|is not host:port",
                ":7000|needs a host",
                "a:65533|a port from 1 to 65532",
                "a:7000,b:7000|1, 3 or 5 coordinators",
                "a:7000,b:7000,a:7003|overlap"
            })
    void rejectsInvalidList(String addresses, String expectedMessage) {
        assertThatThrownBy(() -> Ensemble.parse(addresses, null)).hasMessageContaining(expectedMessage);
    }
}
