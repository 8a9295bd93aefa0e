package dev.lattice.archive.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.gaul.s3proxy.AuthenticationType;
import org.gaul.s3proxy.S3Proxy;
import org.jclouds.ContextBuilder;
import org.jclouds.blobstore.BlobStore;
import org.jclouds.blobstore.BlobStoreContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same behavior from a directory, and from an S3 server that the test runs on loopback. */
class ObjectStoreTest {
    private final BlobStore blobs =
            ContextBuilder.newBuilder("transient").build(BlobStoreContext.class).getBlobStore();
    private final S3Proxy server = S3Proxy.builder()
            .blobStore(blobs)
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(
                    AuthenticationType.AWS_V4,
                    Objects.requireNonNull(System.getenv("AWS_ACCESS_KEY_ID"), "Maven sets the credentials"),
                    System.getenv("AWS_SECRET_ACCESS_KEY"))
            .build();

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws Exception {
        blobs.createContainerInLocation(null, "bucket");
        server.start();
    }

    @AfterEach
    void stopServer() throws Exception {
        server.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"directory", "bucket", "bucket/a/prefix/"})
    void writesListsAndDeletesObjects(String location) throws IOException {
        ObjectStore store = location.equals("directory")
                ? ObjectStore.open(directory.resolve("new/archive").toString())
                : openBucket(location);
        assertThat(store.listNames()).isEmpty();
        var content = new byte[3 << 20];
        new Random(1).nextBytes(content);

        for (String key : List.of("head", "log/1/b", "log/1/a", "log/2/c", "logs/d")) {
            store.writeObject(key, new byte[0]);
        }
        store.writeObject("head", content);
        store.openChild("log").deleteObject("2/c");
        store.deleteObject("absent");

        assertThat(store.readObject("head")).contains(content);
        assertThat(store.readObject("log/2/c")).isEmpty();
        assertThat(store.listNames()).containsExactly("head", "log", "logs");
        assertThat(store.listKeys("log", "")).containsExactly("log/1/a", "log/1/b");
        assertThat(store.listKeys("log", "log/1/a")).containsExactly("log/1/b");
        assertThat(store.listKeys("log", "log/2/")).isEmpty();
    }

    @Test
    void listsMoreKeysThanOneResponseHolds() throws IOException {
        for (int index = 0; index < 1100; index++) {
            blobs.putBlob(
                    "bucket",
                    blobs.blobBuilder("log/" + index).payload(new byte[0]).build());
        }

        assertThat(openBucket("bucket").listKeys("log", "")).hasSize(1100).isSorted();
    }

    @Test
    void missingBucketOrServerIsAFailureAndNoAbsentObject() throws Exception {
        assertThatThrownBy(() -> openBucket("absent").readObject("head")).isExactlyInstanceOf(IOException.class);
        ObjectStore store = openBucket("bucket");

        server.stop();

        assertThatThrownBy(() -> store.readObject("head"))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("Cannot access s3://bucket/head");
    }

    @Test
    void entryThatCannotBeExaminedFailsTheListing() throws IOException {
        Path link = Files.createDirectory(directory.resolve("bases")).resolve("loop");
        Files.createSymbolicLink(link, link);

        assertThatThrownBy(() -> ObjectStore.open(directory.toString()).listKeys("bases", ""))
                .isInstanceOf(IOException.class);
    }

    @Test
    void onlyTheOwnerCanReadAFileInAnExistingDirectory() throws IOException {
        ObjectStore.open(directory.toString()).writeObject("head", new byte[1]);

        assertThat(Files.getPosixFilePermissions(directory.resolve("head")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "s3://", "gs://bucket", "s3://bucket?regoin=x", "s3://bucket?endpoint=127.0.0.1"})
    void refusesMalformedLocation(String location) {
        assertThatThrownBy(() -> ObjectStore.open(location)).isInstanceOf(IllegalArgumentException.class);
    }

    private ObjectStore openBucket(String path) {
        return ObjectStore.open("s3://" + path + "?region=us-east-1&endpoint=http://127.0.0.1:" + server.getPort());
    }
}
