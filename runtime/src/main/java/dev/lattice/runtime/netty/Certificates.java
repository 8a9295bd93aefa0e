package dev.lattice.runtime.netty;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and exports the validity of PEM certificates. */
public final class Certificates {
    private static final Pattern CERTIFICATE_BLOCK = Pattern.compile("-BEGIN[^-]*CERTIFICATE-+([^-]+)-+END");

    private Certificates() {}

    /** Exports the time for which the certificate named {@code name}, as this process has loaded it, stays valid. */
    public static void registerExpiryGauge(MeterRegistry registry, String name, Supplier<Instant> getExpiry) {
        Gauge.builder(
                        "lattice.certificate.remaining.seconds",
                        () -> getExpiry.get().getEpochSecond() - Instant.now().getEpochSecond())
                .description("Time until a certificate in use expires")
                .tag("certificate", name)
                .register(registry);
    }

    /** Returns the expiry of each certificate of {@code pem}, in order. There is at least one. */
    public static List<Instant> readExpiries(byte[] pem) throws CertificateException {
        var factory = CertificateFactory.getInstance("X.509");
        var expiries = new ArrayList<Instant>();
        // The factory rejects a file that also holds a key.
        Matcher block = CERTIFICATE_BLOCK.matcher(new String(pem, StandardCharsets.US_ASCII));
        while (block.find()) {
            var input = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)));
            expiries.add(((X509Certificate) factory.generateCertificate(input))
                    .getNotAfter()
                    .toInstant());
        }
        if (expiries.isEmpty()) {
            throw new CertificateException("The file has no PEM certificate");
        }
        return expiries;
    }
}
