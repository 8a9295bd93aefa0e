package dev.lattice.archive.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The keys of a bucket that start with {@code prefix}, which is empty or ends with a slash. The SDK finds the credentials,
 * and any region or endpoint that the URL does not give.
 *
 * @param query the end of the URL, from its question mark
 * @param isVersioned whether a write or a deletion has created a version. Other buckets need no permissions for versions
 */
record S3Store(S3Client client, String bucket, String prefix, String query, AtomicBoolean isVersioned)
        implements ObjectStore {
    static final String SCHEME = "s3://";

    private static final Pattern URL_SYNTAX = Pattern.compile(SCHEME + "([\\w.-]+)(?:/+([^?]*?))?/*(?:\\?(.*))?");
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

    /** The socket's timeout does not cover a write to a server that has stopped reading. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(1);

    /** Opens {@code s3://BUCKET/PREFIX?region=REGION&endpoint=URL}, of which only the bucket is required. */
    static ObjectStore open(String url) {
        Matcher matcher = URL_SYNTAX.matcher(url);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("url=" + url + " must have the form s3://BUCKET/PREFIX");
        }
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                .overrideConfiguration(configuration -> configuration
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .addExecutionInterceptor(new ContentLengthCheck()))
                // Many compatible servers refuse these checksums, and every object has its own.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        for (String parameter :
                matcher.group(3) == null ? new String[0] : matcher.group(3).split("&")) {
            String value = parameter.substring(parameter.indexOf('=') + 1);
            if (parameter.startsWith("region=")) {
                builder.region(Region.of(value));
            } else if (parameter.matches("endpoint=https?://.+")) {
                builder.endpointOverride(URI.create(value)).forcePathStyle(true);
            } else {
                throw new IllegalArgumentException(
                        "parameter='" + parameter + "' must be region=REGION or endpoint=HTTP_URL");
            }
        }
        String path = Objects.requireNonNullElse(matcher.group(2), "");
        try {
            return new S3Store(
                    builder.build(),
                    matcher.group(1),
                    path.isEmpty() ? "" : path + "/",
                    matcher.group(3) == null ? "" : "?" + matcher.group(3),
                    new AtomicBoolean());
        } catch (SdkException exception) {
            throw new IllegalArgumentException(
                    "Cannot use url=" + url + ", which may need the parameter region=REGION: " + exception.getMessage(),
                    exception);
        }
    }

    @Override
    public ObjectStore openChild(String name) {
        return new S3Store(client, bucket, prefix + name + "/", query, isVersioned);
    }

    @Override
    public String getLocation(String key) {
        return (SCHEME + bucket + "/" + prefix + key).replaceFirst("/$", "");
    }

    @Override
    public String getUrl() {
        return getLocation("") + query;
    }

    @Override
    public void writeObject(String key, byte[] content) throws IOException {
        // A bucket with Object Lock requires a checksum, and every compatible server accepts this one.
        String md5 = Md5Utils.md5AsBase64(content);
        String versionId = sendRequest(
                        key,
                        () -> client.putObject(
                                request ->
                                        request.bucket(bucket).key(prefix + key).contentMD5(md5),
                                RequestBody.fromBytes(content)))
                .versionId();
        if (versionId != null && !versionId.equals("null")) {
            isVersioned.set(true);
        }
    }

    @Override
    public InputStream openObject(String key) throws IOException {
        // The SDK repeats a transfer that fails, but only if it reads the body itself.
        return sendRequest(
                        key,
                        () -> client.getObjectAsBytes(
                                request -> request.bucket(bucket).key(prefix + key)))
                .asInputStream();
    }

    @Override
    public List<String> listKeys(String directory, String afterKey) throws IOException {
        return sendRequest(
                directory,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(prefix + directory + "/")
                                .startAfter(afterKey.isEmpty() ? null : prefix + afterKey))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(prefix.length()))
                        .filter(key -> !key.endsWith("/"))
                        .toList());
    }

    @Override
    public List<String> listNames() throws IOException {
        return sendRequest(
                "",
                () ->
                        client
                                .listObjectsV2Paginator(request ->
                                        request.bucket(bucket).prefix(prefix).delimiter("/"))
                                .stream()
                                .flatMap(page -> Stream.concat(
                                        page.contents().stream().map(S3Object::key),
                                        page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                                .map(key -> key.substring(prefix.length()).replace("/", ""))
                                .filter(name -> !name.isEmpty())
                                .sorted()
                                .toList());
    }

    @Override
    public void deleteObject(String key) throws IOException {
        Boolean hasMarker = sendRequest(
                        key,
                        () -> client.deleteObject(
                                request -> request.bucket(bucket).key(prefix + key)))
                .deleteMarker();
        if (Boolean.TRUE.equals(hasMarker)) {
            isVersioned.set(true);
        }
    }

    @Override
    public List<OldVersion> listOldVersions(String keyPrefix) throws IOException {
        if (!isVersioned.get()) {
            return List.of();
        }
        return sendRequest(keyPrefix, () -> {
            var versions = new ArrayDeque<OldVersion>();
            for (ListObjectVersionsResponse page : client.listObjectVersionsPaginator(
                    request -> request.bucket(bucket).prefix(prefix + keyPrefix))) {
                // S3 lists the versions of a key from the newest.
                page.versions().stream()
                        .filter(version -> Boolean.FALSE.equals(version.isLatest()))
                        .forEach(version -> versions.addFirst(
                                new OldVersion(version.key().substring(prefix.length()), version.versionId())));
                page.deleteMarkers()
                        .forEach(marker -> versions.addLast(
                                new OldVersion(marker.key().substring(prefix.length()), marker.versionId())));
            }
            return versions.stream()
                    .sorted(Comparator.comparing(OldVersion::key))
                    .toList();
        });
    }

    @Override
    public void deleteVersion(OldVersion version) throws IOException {
        sendRequest(
                version.key(),
                () -> client.deleteObject(request ->
                        request.bucket(bucket).key(prefix + version.key()).versionId(version.versionId())));
    }

    private <T> T sendRequest(String key, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (NoSuchKeyException absent) {
            throw new NoSuchFileException(getLocation(key));
        } catch (SdkException | UncheckedIOException exception) {
            throw new IOException("Cannot access " + getLocation(key) + ": " + exception.getMessage(), exception);
        }
    }
}
