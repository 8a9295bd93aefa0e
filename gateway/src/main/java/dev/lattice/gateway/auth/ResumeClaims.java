package dev.lattice.gateway.auth;

import dev.lattice.protocol.ReadableVersions;

/**
 * What a {@link ResumeTokens resume token} states.
 *
 * @param seq the earliest version from which its holder may resume
 * @param versions those that the holder could read until {@code expiresAtMillis}
 * @param issuedAtMillis that of the JWT under which the token was issued
 * @param expiresAtMillis that of the same JWT, or 0 in a token of feature level 4
 */
public record ResumeClaims(long seq, ReadableVersions versions, long issuedAtMillis, long expiresAtMillis) {
    /** Returns the claims of a user who gets version {@code seq} under {@code grant}. */
    public static ResumeClaims create(long seq, Grant grant) {
        return new ResumeClaims(seq, ReadableVersions.startAt(seq), grant.issuedAtMillis(), grant.expiresAtMillis());
    }

    /** {@code grant} must follow the previous one without an interruption that {@link #versions} lacks. */
    public ResumeClaims withGrant(Grant grant) {
        return new ResumeClaims(seq, versions, grant.issuedAtMillis(), grant.expiresAtMillis());
    }

    public ResumeClaims withVersions(ReadableVersions newVersions) {
        return new ResumeClaims(seq, newVersions, issuedAtMillis, expiresAtMillis);
    }
}
