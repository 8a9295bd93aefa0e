package dev.lattice.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JwtVerifierTest {
    private static final byte[] SECRET = "0123456789abcdef0123456789abcdef".getBytes(StandardCharsets.UTF_8);

    private final JwtVerifier verifier = JwtVerifier.forSecret(SECRET, "issuer", "audience");

    @Test
    void doesNotRefuseKeyByFetchThatBeganBeforeItsToken() throws Exception {
        String oldBody = new JWKSet(createKey("old")).toString();
        ECKey newKey = createKey("new");
        String token = signWithKey(newKey);
        var fetchCount = new AtomicInteger();
        var fetchStart = new CompletableFuture<Boolean>();
        var delayedBody = new CompletableFuture<String>();
        HttpServer provider = startProvider(
                () -> fetchCount.incrementAndGet() == 2 && fetchStart.complete(true) ? delayedBody.join() : oldBody);
        try {
            JwtVerifier keySetVerifier = createKeySetVerifier(provider);
            assertThat(keySetVerifier.hasKeys()).isTrue();
            String otherToken = signWithKey(createKey("other"));
            new Thread(new FutureTask<>(() -> keySetVerifier.verifyToken(otherToken))).start();
            fetchStart.join();
            var verification =
                    new FutureTask<>(() -> assertRefused(keySetVerifier, token, ErrorCode.UNAVAILABLE), true);
            var thread = new Thread(verification);
            thread.start();
            while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
            }
            delayedBody.complete(oldBody);

            assertThat(verification.get()).isTrue();
        } finally {
            delayedBody.complete(oldBody);
            provider.stop(0);
        }
    }

    @Test
    void takesKeysOfFetchThatOutlastedItsCaller() throws Exception {
        String body = new JWKSet(createKey("slow")).toString();
        var canAnswer = new CompletableFuture<Boolean>();
        var requestCount = new AtomicInteger();
        HttpServer provider = startProvider(() -> {
            requestCount.incrementAndGet();
            canAnswer.join();
            return body;
        });
        try {
            JwtVerifier keySetVerifier = JwtVerifier.forKeySet(getKeySetUrl(provider), "issuer", "audience");
            assertThat(keySetVerifier.hasKeys()).isFalse();
            canAnswer.complete(true);

            assertThat(keySetVerifier.hasKeys()).isTrue();
            assertThat(requestCount).hasValue(1);
        } finally {
            canAnswer.complete(true);
            provider.stop(0);
        }
    }

    @Test
    void acceptsPrefixOnlyAsNonEmptyClaimOfItsOwn() throws JOSEException {
        Grant grant = verifier.verifyToken(
                signWithSecret(createClaims().claim("doc", null).claim("docPrefix", "acme:"), SECRET));

        assertThat(grant.restrictPrefix("")).isEqualTo("acme:");
        for (JWTClaimsSet.Builder claims : List.of(
                createClaims().claim("docPrefix", "acme:"),
                createClaims().claim("doc", "acme:*"),
                createClaims().claim("doc", null).claim("docPrefix", ""),
                createClaims().claim("doc", null).claim("docPrefix", "*"))) {
            assertRefused(verifier, signWithSecret(claims, SECRET), ErrorCode.INVALID_TOKEN);
        }
    }

    @Test
    void readsClaimsOfIssuedToken() {
        String token = new TokenIssuer(SECRET, "issuer", "audience")
                .issueToken("alice", "Ålice", "deal-42", Role.EDITOR, true, Duration.ofHours(1));

        Grant grant = verifier.verifyToken(token);

        assertThat(grant)
                .isEqualTo(new Grant(
                        "alice",
                        "Ålice",
                        "deal-42",
                        Role.EDITOR,
                        true,
                        grant.expiresAtMillis(),
                        grant.expiresAtMillis() - 3_600_000,
                        0));
        assertThat(grant.expiresAtMillis() - System.currentTimeMillis()).isBetween(3_500_000L, 3_600_000L);
    }

    @Test
    void expiresRemovedKeyByMonotonicClock() throws Exception {
        ECKey oldKey = createKey("old");
        var body = new AtomicReference<>(new JWKSet(oldKey).toString());
        var nowNanos = new AtomicLong();
        HttpServer provider = startProvider(body::get);
        try {
            JwtVerifier keySetVerifier = createKeySetVerifier(provider, nowNanos::get);
            assertThat(keySetVerifier.verifyToken(signWithKey(oldKey)).user()).isEqualTo("alice");
            body.set(new JWKSet(createKey("new")).toString());
            nowNanos.set(Duration.ofSeconds(301).toNanos());

            assertRefused(keySetVerifier, signWithKey(oldKey), ErrorCode.INVALID_TOKEN);
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void readsNotBeforeTime() throws JOSEException {
        String token =
                signWithSecret(createClaims().notBeforeTime(Date.from(Instant.ofEpochSecond(4_000_000_000L))), SECRET);

        assertThat(verifier.verifyToken(token).notBeforeMillis()).isEqualTo(4_000_000_000_000L);
    }

    @Test
    void refusesInvalidClaims() throws JOSEException {
        assertThat(verifier.verifyToken(signWithSecret(createClaims(), SECRET)).name())
                .isEqualTo("alice");
        for (JWTClaimsSet.Builder claims : List.of(
                createClaims().issuer("other"),
                createClaims().audience("other"),
                createClaims().expirationTime(null),
                createClaims().subject(null),
                createClaims().subject("a".repeat(257)),
                createClaims().subject("line\nbreak"),
                createClaims().claim("doc", null),
                createClaims().claim("role", "owner"),
                createClaims().claim("history", "true"))) {
            assertRefused(verifier, signWithSecret(claims, SECRET), ErrorCode.INVALID_TOKEN);
        }
    }

    @Test
    void refusesUnsignedWronglySignedAndMalformedTokens() throws JOSEException {
        String nestedHeader =
                Base64.getUrlEncoder().encodeToString(("{\"a\":" + "[".repeat(5_000)).getBytes(StandardCharsets.UTF_8));
        for (String token : List.of(
                new PlainJWT(createClaims().build()).serialize(),
                signWithSecret(createClaims(), new byte[32]),
                signWithKey(createKey("key")),
                nestedHeader + ".e30.e30",
                "bnVsbA.e30.e30",
                "..",
                "")) {
            assertRefused(verifier, token, ErrorCode.INVALID_TOKEN);
        }
    }

    @Test
    void followsKeyRotationAndSurvivesProviderOutage() throws IOException, JOSEException {
        ECKey oldKey = createKey("old");
        ECKey newKey = createKey("new");
        var publishedKeys = new CopyOnWriteArrayList<JWK>(List.of(oldKey));
        HttpServer provider = startProvider(() -> new JWKSet(publishedKeys).toString());
        JwtVerifier keySetVerifier = createKeySetVerifier(provider);
        try {
            assertThat(keySetVerifier.verifyToken(signWithKey(oldKey)).user()).isEqualTo("alice");
            assertRefused(keySetVerifier, signWithSecret(createClaims(), SECRET), ErrorCode.INVALID_TOKEN);
            publishedKeys.set(0, newKey);
            assertThat(keySetVerifier.verifyToken(signWithKey(newKey)).user()).isEqualTo("alice");
        } finally {
            provider.stop(0);
        }

        assertThat(keySetVerifier.verifyToken(signWithKey(newKey)).user()).isEqualTo("alice");
        assertThatThrownBy(() -> keySetVerifier.verifyToken(signWithKey(oldKey)))
                .isInstanceOf(RefusalException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"JWT", "at+jwt", "at+JWT", "application/at+jwt"})
    void acceptsAccessTokenTypes(String type) throws JOSEException {
        var token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.HS256)
                        .type(new JOSEObjectType(type))
                        .build(),
                createClaims().build());
        token.sign(new MACSigner(SECRET));

        assertThat(verifier.verifyToken(token.serialize()).user()).isEqualTo("alice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"keys\": []}", "{\"keys\": [{}]}", "{}", "null", "<html>Maintenance</html>", ""})
    void keepsKeysAndDefersUnknownOnesWhileProviderHasNoUsableAnswer(String answer) throws IOException, JOSEException {
        ECKey oldKey = createKey("old");
        var body = new AtomicReference<>(new JWKSet(oldKey).toString());
        HttpServer provider = startProvider(body::get);
        try {
            JwtVerifier runningVerifier = createKeySetVerifier(provider);
            assertThat(runningVerifier.hasKeys()).isTrue();
            body.set(answer);

            assertRefused(runningVerifier, signWithKey(createKey("rotated")), ErrorCode.UNAVAILABLE);
            assertThat(runningVerifier.verifyToken(signWithKey(oldKey)).user()).isEqualTo("alice");
            assertThat(runningVerifier.hasKeys()).isTrue();
            assertThat(createKeySetVerifier(provider).hasKeys()).isFalse();
        } finally {
            provider.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'kty':'RSA','kid':'no-modulus','e':'AQAB'}",
                "{'kty':'EC','crv':'brainpoolP256r1','x':'AQ','y':'AQ'}",
                "{'kty':'EC','crv':'P-256','x':'AQ','y':'AQ'}",
                "{'kty':'RSA','n':'AQAB','e':'AQAB','x5c':['AQAB']}",
                "{'kty':'RSA','n':'AQAB','e':'AQAB','key_ops':['unknown']}",
                "{'kty':'AKP'}",
                "{}",
                "null",
                "7"
            })
    void skipsUnusableKey(String unusableKey) throws IOException, JOSEException {
        ECKey key = createKey("usable");
        String body = "{\"keys\": [%s, %s]}".formatted(unusableKey.replace('\'', '"'), key.toPublicJWK());
        HttpServer provider = startProvider(() -> body);
        try {
            assertThat(createKeySetVerifier(provider)
                            .verifyToken(signWithKey(key))
                            .user())
                    .isEqualTo("alice");
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void refusesKeyThatWorkingProviderDoesNotPublish() throws IOException, JOSEException {
        String body = new JWKSet(createKey("published")).toString();
        HttpServer provider = startProvider(() -> body);
        try {
            assertRefused(createKeySetVerifier(provider), signWithKey(createKey("other")), ErrorCode.INVALID_TOKEN);
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void refusesShortSecretAndUnencryptedKeySetUrl() {
        assertThatThrownBy(() -> JwtVerifier.forSecret(new byte[31], "issuer", "audience"))
                .hasMessageContaining("31 bytes");
        assertThatThrownBy(
                        () -> JwtVerifier.forKeySet(URI.create("http://provider.invalid/keys"), "issuer", "audience"))
                .hasMessageContaining("https");
    }

    private static HttpServer startProvider(Supplier<String> getBody) throws IOException {
        HttpServer provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        provider.createContext("/keys", exchange -> {
            byte[] body = getBody.get().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        provider.start();
        return provider;
    }

    private static JwtVerifier createKeySetVerifier(HttpServer provider) {
        return createKeySetVerifier(provider, System::nanoTime);
    }

    /** Its callers wait until a fetch ends, since a JVM's first fetch can outlast {@link ProviderKeys#CALLER_TIMEOUT}. */
    private static JwtVerifier createKeySetVerifier(HttpServer provider, LongSupplier nanoClock) {
        return JwtVerifier.forKeySet(getKeySetUrl(provider), "issuer", "audience", nanoClock, Duration.ofMinutes(1));
    }

    private static URI getKeySetUrl(HttpServer provider) {
        return URI.create("http://127.0.0.1:" + provider.getAddress().getPort() + "/keys");
    }

    private static void assertRefused(JwtVerifier verifier, String token, ErrorCode expectedCode) {
        assertThatThrownBy(() -> verifier.verifyToken(token))
                .isInstanceOfSatisfying(
                        RefusalException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }

    private static JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .issuer("issuer")
                .audience("audience")
                .subject("alice")
                .expirationTime(Date.from(Instant.now().plusSeconds(3_600)))
                .claim("doc", "*")
                .claim("role", "viewer");
    }

    private static ECKey createKey(String keyId) throws JOSEException {
        return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
    }

    private static String signWithSecret(JWTClaimsSet.Builder claims, byte[] secret) throws JOSEException {
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
        token.sign(new MACSigner(secret));
        return token.serialize();
    }

    private static String signWithKey(ECKey key) throws JOSEException {
        var token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
                createClaims().build());
        token.sign(new ECDSASigner(key));
        return token.serialize();
    }
}
