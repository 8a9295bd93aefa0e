package dev.lattice.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupManifestTest {
    private static final BackupManifest MANIFEST = new BackupManifest(
            BackupManifest.getFormatVersion(FeatureLevel.HIGHEST),
            "backup",
            1,
            "2027-01-07T00:00:00Z",
            List.of(new StoredRevocation("former", Revocation.ALL_DOCUMENTS, 1, StoredRevocation.OPERATOR)),
            List.of());

    @TempDir
    Path directory;

    @Test
    void revocationHasOnlyThePropertiesThatEarlierReleasesRead() throws IOException {
        var revocation = MANIFEST.revocations().get(0).addRequestIds(List.of(7L));
        new BackupManifest(2, "backup", 1, MANIFEST.startedAt(), List.of(revocation), List.of())
                .writeManifest(directory);

        assertThat(new ObjectMapper()
                        .readTree(directory.resolve("manifest.json").toFile())
                        .at("/revocations/0")
                        .fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("user", "documentId", "issuedBeforeMillis");
        assertThat(BackupManifest.readManifest(directory).revocations()).isEqualTo(MANIFEST.revocations());
    }

    @Test
    void secondBackupCannotUseDirectoryBeforeOrAfterFirstHasWritten() throws IOException {
        BackupManifest.reserveDirectory(directory);
        assertThatThrownBy(() -> BackupManifest.reserveDirectory(directory)).hasMessageContaining("another backup");

        MANIFEST.writeManifest(directory);
        assertThatThrownBy(() -> BackupManifest.reserveDirectory(directory)).hasMessageContaining("is not empty");
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("manifest.json", "manifest.sha256");
        assertThat(BackupManifest.readManifest(directory)).isEqualTo(MANIFEST);
    }

    @Test
    void refusesManifestWithDamagedRevocation() throws IOException {
        MANIFEST.writeManifest(directory);
        Path file = directory.resolve("manifest.json");
        Files.writeString(file, Files.readString(file).replace("former", "farmer"));

        assertThatThrownBy(() -> BackupManifest.readManifest(directory)).hasMessageContaining("is damaged");
    }

    @Test
    void omitsRequesterOfOperatorsRevocation() throws IOException {
        MANIFEST.writeManifest(directory);

        assertThat(directory.resolve("manifest.json"))
                .content()
                .contains("issuedBeforeMillis")
                .doesNotContain("requester");
    }
}
