package io.kestrel.consensus.peer;

import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** What a node proves itself with, and whom it trusts: the three PEM files of one folder. */
public final class NodeCertificate {
    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "node.pem";
    public static final String KEY_FILE = "node.key";
    public static final String PROTOCOL = "TLSv1.3";

    private static final int URI_NAME = 6;

    private final PrivateKey key;
    private final List<X509Certificate> chain;
    private final TrustManagerFactory trust;
    private final SSLContext context;

    private NodeCertificate(Path dir, String cluster) throws IOException, GeneralSecurityException {
        chain = readCertificates(dir.resolve(CERTIFICATE_FILE));
        X509Certificate own = chain.getFirst();
        key = readKey(dir.resolve(KEY_FILE), own.getPublicKey().getAlgorithm());
        trust = trusting(dir.resolve(AUTHORITY_FILE));

        // What a peer would find wrong is better said here and now.
        ((X509TrustManager) trust.getTrustManagers()[0])
                .checkClientTrusted(chain.toArray(X509Certificate[]::new), key.getAlgorithm());
        requirePair(key, own);
        if (!isOf(cluster, own))
            throw new GeneralSecurityException(CERTIFICATE_FILE + " does not name " + uriOf(cluster));

        KeyStore store = emptyStore();
        store.setKeyEntry("node", key, new char[0], chain.toArray(X509Certificate[]::new));
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        context = SSLContext.getInstance(PROTOCOL);
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    }

    /** @throws StartupException unless the files fit each other, today's date and the cluster */
    public static NodeCertificate load(Path dir, String cluster) {
        try {
            return new NodeCertificate(dir, cluster);
        } catch (IOException | GeneralSecurityException e) {
            throw new StartupException(
                    "Cannot use the certificate in %s: %s. Correct --tls, or make a new one with 'kestrel certs'."
                            .formatted(dir, e instanceof IOException ? e : e.getMessage()),
                    e);
        }
    }

    /** The alternative name that makes a certificate a member's. An authority may sign much else. */
    public static String uriOf(String cluster) {
        return "urn:kestrel:cluster:" + cluster;
    }

    public PrivateKey key() {
        return key;
    }

    public List<X509Certificate> chain() {
        return chain;
    }

    public Instant expiry() {
        return chain.getFirst().getNotAfter().toInstant();
    }

    TrustManagerFactory trust() {
        return trust;
    }

    SSLContext context() {
        return context;
    }

    static boolean isOf(String cluster, X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null
                && names.stream()
                        .anyMatch(name ->
                                name.get(0).equals(URI_NAME) && name.get(1).equals(uriOf(cluster)));
    }

    /** Trusts the certificates in this file, and no others. */
    public static TrustManagerFactory trusting(Path authorities) throws IOException, GeneralSecurityException {
        KeyStore store = emptyStore();
        for (X509Certificate authority : readCertificates(authorities)) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        return trust;
    }

    public static List<X509Certificate> readCertificates(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(file)) {
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) throw new GeneralSecurityException(file.getFileName() + " holds no certificate");
            return found;
        }
    }

    public static PrivateKey readKey(Path file, String algorithm) throws IOException, GeneralSecurityException {
        String base64 = Files.readString(file, StandardCharsets.ISO_8859_1).replaceAll("-----[A-Z ]+-----|\\s", "");
        try {
            return KeyFactory.getInstance(algorithm)
                    .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64)));
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            // The cause might quote the key.
            throw new GeneralSecurityException(file.getFileName() + " is no unencrypted PKCS #8 " + algorithm + " key");
        }
    }

    private static void requirePair(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed))
            throw new GeneralSecurityException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE);
    }

    private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
        // It never leaves memory, and PKCS #12 would spend a cold start on stretching an empty password.
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
