package io.kestrel.cli.credentials;

import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.X509TrustedCertificateBlock;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;

/** Reads keys and certificates. A file may hold both, and text between them. */
public final class PemFiles {
    private static final String CONVERT = "in PEM; if it is DER, PKCS #12 or UTF-16, convert it";

    private PemFiles() {}

    /** @throws StartupException unless the folder's three files fit each other, today's date and the cluster */
    public static NodeCertificate nodeCertificate(Path dir, String cluster) {
        try {
            List<X509Certificate> chain = certificates(dir.resolve(NodeCertificate.CERTIFICATE_FILE));
            return new NodeCertificate(
                    key(dir.resolve(NodeCertificate.KEY_FILE)),
                    chain,
                    certificates(dir.resolve(NodeCertificate.AUTHORITY_FILE)),
                    cluster);
        } catch (IOException | GeneralSecurityException e) {
            throw new StartupException(
                    "Cannot use the certificate in %s: %s. Correct --tls, or make a new one with 'kestrel certs'."
                            .formatted(dir, e instanceof IOException ? e : e.getMessage()),
                    e);
        }
    }

    /** For a client that trusts the authorities in this file, and no others. */
    public static SSLContext trusting(Path authorities) throws IOException, GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, NodeCertificate.trusting(certificates(authorities)).getTrustManagers(), null);
        return context;
    }

    static List<X509Certificate> certificates(Path file) throws IOException, GeneralSecurityException {
        var converter = new JcaX509CertificateConverter();
        List<X509Certificate> found = new ArrayList<>();
        for (Object block : blocksOf(file)) {
            if (block instanceof X509CertificateHolder plain) found.add(converter.getCertificate(plain));
            if (block instanceof X509TrustedCertificateBlock trusted)
                found.add(converter.getCertificate(trusted.getCertificateHolder()));
        }
        if (found.isEmpty())
            throw new GeneralSecurityException(file.getFileName() + " holds no certificate " + CONVERT);
        return found;
    }

    static PrivateKey key(Path file) throws IOException, GeneralSecurityException {
        var converter = new JcaPEMKeyConverter();
        for (Object block : blocksOf(file)) {
            if (block instanceof PrivateKeyInfo key) return converter.getPrivateKey(key);
            if (block instanceof PEMKeyPair pair) return converter.getPrivateKey(pair.getPrivateKeyInfo());
            if (block instanceof PKCS8EncryptedPrivateKeyInfo || block instanceof PEMEncryptedKeyPair)
                throw new GeneralSecurityException(
                        file.getFileName() + " is encrypted; remove its passphrase with 'openssl pkey'");
        }
        throw new GeneralSecurityException(file.getFileName() + " holds no private key " + CONVERT);
    }

    private static List<Object> blocksOf(Path file) throws IOException, GeneralSecurityException {
        // A block counts only at the start of a line: not after a byte order mark, or after a file that lacked its last
        // newline.
        String text = Files.readString(file, StandardCharsets.ISO_8859_1).replace("-----BEGIN ", "\n-----BEGIN ");
        List<Object> blocks = new ArrayList<>();
        try (var parser = new PEMParser(new StringReader(text))) {
            for (Object block = parser.readObject(); block != null; block = parser.readObject()) blocks.add(block);
        } catch (IOException | RuntimeException _) {
            // The cause might quote a key.
            throw new GeneralSecurityException(
                    file.getFileName() + " has a block that is cut short, damaged or not for TLS");
        }
        return blocks;
    }
}
