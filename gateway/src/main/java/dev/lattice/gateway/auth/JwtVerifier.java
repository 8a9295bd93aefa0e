package dev.lattice.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.proc.SingleKeyJWSKeySelector;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.comment.CommentThread;
import java.net.MalformedURLException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies JWTs against a shared secret or an identity provider's key set. */
public final class JwtVerifier implements TokenVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(JwtVerifier.class);

    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    private final BooleanSupplier hasKeys;

    private JwtVerifier(
            JWSKeySelector<SecurityContext> keySelector, BooleanSupplier hasKeys, String issuer, String audience) {
        this.hasKeys = hasKeys;
        processor.setJWSKeySelector(keySelector);
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT,
                new JOSEObjectType("application/jwt"),
                new JOSEObjectType("at+jwt"),
                new JOSEObjectType("application/at+jwt"),
                null));
        processor.setJWTClaimsSetVerifier((claims, context) -> checkRegisteredClaims(claims, issuer, audience));
    }

    /** Accepts HS256 only. */
    public static JwtVerifier forSecret(byte[] secret, String issuer, String audience) {
        var key = new SecretKeySpec(Secrets.requireStrongSecret("token secret", secret), "HmacSHA256");
        return new JwtVerifier(new SingleKeyJWSKeySelector<>(JWSAlgorithm.HS256, key), () -> true, issuer, audience);
    }

    /** Accepts RSA and ECDSA signatures. The key set is cached for 5 minutes, and fetched again for an unknown key ID. */
    public static JwtVerifier forKeySet(URI keySetUrl, String issuer, String audience) {
        return forKeySet(keySetUrl, issuer, audience, System::nanoTime, ProviderKeys.CALLER_TIMEOUT);
    }

    static JwtVerifier forKeySet(
            URI keySetUrl, String issuer, String audience, LongSupplier nanoClock, Duration callerTimeout) {
        boolean isLoopback = Arrays.asList("localhost", "127.0.0.1", "[::1]").contains(keySetUrl.getHost());
        if (!"https".equals(keySetUrl.getScheme()) && !("http".equals(keySetUrl.getScheme()) && isLoopback)) {
            throw new IllegalArgumentException("The key set URL must use https, or http on loopback: " + keySetUrl);
        }
        ProviderKeys keys;
        try {
            keys = new ProviderKeys(keySetUrl.toURL(), nanoClock, callerTimeout);
        } catch (MalformedURLException exception) {
            throw new IllegalArgumentException("Invalid key set URL: " + keySetUrl, exception);
        }
        var algorithms = new HashSet<JWSAlgorithm>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(List.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512));
        return new JwtVerifier(new JWSVerificationKeySelector<>(algorithms, keys), keys::hasKeys, issuer, audience);
    }

    @Override
    public boolean hasKeys() {
        return hasKeys.getAsBoolean();
    }

    @Override
    public Grant verifyToken(String token) {
        try {
            return readGrant(processor.process(parseToken(token), null));
        } catch (KeySourceException exception) {
            LOGGER.debug("Cannot obtain the token key set", exception);
            throw new RefusalException(
                    ErrorCode.UNAVAILABLE,
                    "The token's signing key is unknown, and the key set cannot be fetched now",
                    1_000);
        } catch (ParseException | BadJOSEException | JOSEException exception) {
            throw new RefusalException(ErrorCode.INVALID_TOKEN, "Invalid token: " + exception.getMessage());
        }
    }

    private static SignedJWT parseToken(String token) throws ParseException {
        try {
            return SignedJWT.parse(token);
        } catch (RuntimeException exception) {
            // Nimbus throws unchecked exceptions for some headers, such as the JSON value null.
            throw new ParseException("malformed header", 0);
        }
    }

    /** The times are left to the caller, which has the cluster's clock and also checks them for cached tokens and open connections. */
    private static void checkRegisteredClaims(JWTClaimsSet claims, String issuer, String audience)
            throws BadJWTException {
        if (!issuer.equals(claims.getIssuer())) {
            throw new BadJWTException("claim iss is not the configured issuer");
        }
        if (!claims.getAudience().contains(audience)) {
            throw new BadJWTException("claim aud does not contain the configured audience");
        }
        if (claims.getExpirationTime() == null) {
            throw new BadJWTException("claim exp is missing");
        }
    }

    private static Grant readGrant(JWTClaimsSet claims) throws ParseException, BadJWTException {
        String user = requireText("sub", claims.getSubject());
        String name = claims.getStringClaim(TokenClaims.NAME);
        String side = claims.getStringClaim(TokenClaims.SIDE);
        Role role = Role.findByWireName(claims.getStringClaim(TokenClaims.ROLE))
                .orElseThrow(
                        () -> new BadJWTException("claim role must be viewer, commenter, suggester, editor or admin"));
        return new Grant(
                user,
                name == null || name.isEmpty() ? user : requireText(TokenClaims.NAME, name),
                readScope(claims),
                role,
                Boolean.TRUE.equals(claims.getBooleanClaim(TokenClaims.HISTORY)),
                toEpochMillis(claims.getExpirationTime()),
                toEpochMillis(claims.getIssueTime()),
                toEpochMillis(claims.getNotBeforeTime()),
                side == null ? CommentThread.SHARED : requireText(TokenClaims.SIDE, side),
                readHistoryFrom(claims));
    }

    private static long readHistoryFrom(JWTClaimsSet claims) throws BadJWTException {
        Object value = claims.getClaim(TokenClaims.HISTORY_FROM);
        if (value == null) {
            return 0;
        }
        if (value instanceof Long seq && seq >= 1) {
            return seq;
        }
        throw new BadJWTException("claim historyFrom must be a positive integer");
    }

    private static String readScope(JWTClaimsSet claims) throws ParseException, BadJWTException {
        String documentId = claims.getStringClaim(TokenClaims.DOCUMENT);
        String prefix = claims.getStringClaim(TokenClaims.DOCUMENT_PREFIX);
        if (prefix == null) {
            String scope = requireText(TokenClaims.DOCUMENT, documentId);
            if (scope.endsWith(Grant.WILDCARD) && !scope.equals(Grant.ALL_DOCUMENTS)) {
                throw new BadJWTException("claim doc must be a document ID or *; use docPrefix for a prefix");
            }
            return scope;
        }
        // An empty prefix, as from an unset variable, would cover every tenant.
        if (documentId != null || !Limits.isValidDocumentId(prefix)) {
            throw new BadJWTException("claim docPrefix must have the form of a document ID, and excludes claim doc");
        }
        return prefix + Grant.WILDCARD;
    }

    private static long toEpochMillis(@Nullable Date time) {
        return time == null ? 0 : time.toInstant().toEpochMilli();
    }

    private static String requireText(String claim, @Nullable String value) throws BadJWTException {
        if (value == null || !Limits.isValidName(value, Limits.MAX_USER_LENGTH)) {
            throw new BadJWTException("claim %s must be 1 to %d characters without control characters"
                    .formatted(claim, Limits.MAX_USER_LENGTH));
        }
        return value;
    }
}
