package dev.lattice.cli.security;

import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.Callable;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Generates a private authority and one node certificate. The authority's key is discarded, so it signs nothing else. */
@Command(name = "credentials", description = "Generates the credentials that every node of one cluster shares.")
public final class CredentialsCommand implements Callable<Integer> {
    /** The file of the secret that gateways sign resume tokens with. */
    public static final String RESUME_SECRET_FILE = "resume-secret";

    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Lattice cluster authority");
    private static final Duration VALIDITY = Duration.ofDays(3650);

    @Parameters(paramLabel = "DIRECTORY", description = "The directory to write to.")
    private Path outputDirectory;

    /** Writes new credentials into {@code outputDirectory}, which must hold none. */
    public static ClusterCredentials generateCredentials(Path outputDirectory)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        return generateCredentials(outputDirectory, List.of());
    }

    /** @param serverNames the hosts for which the certificate is valid, if clients are to check it */
    public static ClusterCredentials generateCredentials(Path outputDirectory, List<GeneralName> serverNames)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        var credentials = new ClusterCredentials(outputDirectory);
        if (Files.exists(credentials.getAuthorityFile())) {
            throw new IllegalArgumentException(outputDirectory + " already holds credentials");
        }
        Files.createDirectories(outputDirectory);
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair authorityKeys = generator.generateKeyPair();
        KeyPair nodeKeys = generator.generateKeyPair();
        writePem(
                credentials.getAuthorityFile(),
                signCertificate(AUTHORITY_NAME, authorityKeys, authorityKeys, List.of()));
        writePem(
                credentials.getCertificateFile(),
                signCertificate(new X500Name("CN=Lattice node"), nodeKeys, authorityKeys, serverNames));
        writePem(credentials.getKeyFile(), new JcaPKCS8Generator(nodeKeys.getPrivate(), null));
        SecretFiles.generateSecret(outputDirectory.resolve(RESUME_SECRET_FILE));
        return credentials;
    }

    @Override
    public Integer call() throws IOException, GeneralSecurityException, OperatorCreationException {
        generateCredentials(outputDirectory);
        System.out.println("Copy " + outputDirectory + " to every node and pass it as --credentials.");
        return 0;
    }

    private static X509CertificateHolder signCertificate(
            X500Name subject, KeyPair subjectKeys, KeyPair authorityKeys, List<GeneralName> serverNames)
            throws IOException, OperatorCreationException {
        Instant validFrom = Instant.now().minus(Duration.ofDays(1));
        var builder = new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(validFrom),
                        Date.from(validFrom.plus(VALIDITY)),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(subjectKeys == authorityKeys));
        if (!serverNames.isEmpty()) {
            builder.addExtension(
                    Extension.subjectAlternativeName, false, new GeneralNames(serverNames.toArray(GeneralName[]::new)));
        }
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate()));
    }

    private static void writePem(Path file, Object value) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        SecretFiles.writePrivateFile(file, text.toString());
    }
}
