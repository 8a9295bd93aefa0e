package dev.lattice.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Signs the HS256 tokens that {@link JwtVerifier#forSecret} accepts. Thread-safe. */
public final class TokenIssuer {
    private final byte[] secret;
    private final String issuer;
    private final String audience;

    public TokenIssuer(byte[] secret, String issuer, String audience) {
        this.secret = Secrets.requireStrongSecret("token secret", secret);
        this.issuer = issuer;
        this.audience = audience;
    }

    /** @param scope as in {@link Grant} */
    public String issueToken(String user, String name, String scope, Role role, boolean history, Duration lifetime) {
        return issueToken(user, name, scope, role, history, lifetime, null, null);
    }

    /** A null {@code side} or {@code historyFrom} omits that claim. */
    public String issueToken(
            String user,
            String name,
            String scope,
            Role role,
            boolean history,
            Duration lifetime,
            @Nullable String side,
            @Nullable Long historyFrom) {
        Instant now = Instant.now();
        Optional<String> prefix = Grant.findPrefix(scope).filter(text -> !text.isEmpty());
        JWTClaimsSet claims = new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience(audience)
                .subject(user)
                .issueTime(Date.from(now))
                .expirationTime(Date.from(now.plus(lifetime)))
                .claim(TokenClaims.NAME, name)
                .claim(prefix.isPresent() ? TokenClaims.DOCUMENT_PREFIX : TokenClaims.DOCUMENT, prefix.orElse(scope))
                .claim(TokenClaims.ROLE, role.getWireName())
                .claim(TokenClaims.HISTORY, history)
                .claim(TokenClaims.SIDE, side)
                .claim(TokenClaims.HISTORY_FROM, historyFrom)
                .build();
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        try {
            token.sign(new MACSigner(secret));
        } catch (JOSEException exception) {
            throw new IllegalStateException("Cannot sign a token with HS256", exception);
        }
        return token.serialize();
    }
}
