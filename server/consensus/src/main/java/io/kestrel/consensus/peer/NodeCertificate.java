package io.kestrel.consensus.peer;

import java.io.IOException;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.NamedParameterSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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

    /** P-256 and P-384. BoringSSL, in nodes, browsers and gRPC's libraries, accepts no other curve's signature. */
    private static final Set<String> CURVES = Set.of("secp256r1", "secp384r1");

    private final PrivateKey key;
    private final List<X509Certificate> chain;
    private final X509Certificate firstToExpire;
    private final TrustManagerFactory trust;
    private final SSLContext context;

    /**
     * @param certificates the node's own and its issuers', in any order
     * @throws GeneralSecurityException unless they all fit each other, today's date and the cluster
     */
    public NodeCertificate(
            PrivateKey key, List<X509Certificate> certificates, List<X509Certificate> authorities, String cluster)
            throws IOException, GeneralSecurityException {
        // What a peer or a client would find wrong is better said here and now.
        requireUsable(key);
        this.key = key;
        X509Certificate own = certificateOf(key, certificates);
        chain = withIssuers(own, certificates);
        firstToExpire = Collections.min(
                Stream.concat(chain.stream(), withIssuers(chain.getLast(), authorities).stream())
                        .toList(),
                Comparator.comparing(X509Certificate::getNotAfter));
        trust = trusting(authorities);
        requireTrusted();
        if (!isOf(cluster, own))
            throw new GeneralSecurityException(CERTIFICATE_FILE + " does not name " + uriOf(cluster));

        KeyStore store = emptyStore();
        store.setKeyEntry("node", key, new char[0], chain.toArray(X509Certificate[]::new));
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        context = SSLContext.getInstance(PROTOCOL);
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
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

    /** Of all from the node's own up to its authority's. */
    public X509Certificate firstToExpire() {
        return firstToExpire;
    }

    TrustManagerFactory trust() {
        return trust;
    }

    SSLContext context() {
        return context;
    }

    public CertificateRole role() {
        return CertificateRole.of(chain.getFirst());
    }

    static boolean isOf(String cluster, X509Certificate certificate) throws CertificateParsingException {
        return hasUri(certificate, uriOf(cluster));
    }

    static boolean hasUri(X509Certificate certificate, String uri) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null
                && names.stream()
                        .anyMatch(name ->
                                name.get(0).equals(URI_NAME) && name.get(1).equals(uri));
    }

    /** Trusts these, and no others. */
    public static TrustManagerFactory trusting(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore store = emptyStore();
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        return trust;
    }

    private void requireTrusted() throws GeneralSecurityException {
        var verifier = (X509TrustManager) trust.getTrustManagers()[0];
        X509Certificate[] shown = chain.toArray(X509Certificate[]::new);
        try {
            verifier.checkClientTrusted(shown, key.getAlgorithm());
            // The JDK's word for TLS 1.3, whose cipher suites name no kind of key.
            verifier.checkServerTrusted(shown, "UNKNOWN");
        } catch (CertificateException e) {
            for (X509Certificate each : chain) requireInDate(each);
            throw e;
        }
    }

    private static void requireInDate(X509Certificate certificate) throws CertificateException {
        try {
            certificate.checkValidity();
        } catch (CertificateException e) {
            throw new CertificateException(
                    "%s in %s is outside its validity, from %s until %s"
                            .formatted(
                                    certificate.getSubjectX500Principal(),
                                    CERTIFICATE_FILE,
                                    certificate.getNotBefore().toInstant(),
                                    certificate.getNotAfter().toInstant()),
                    e);
        }
    }

    private static void requireUsable(PrivateKey key) throws GeneralSecurityException {
        if (key.getAlgorithm().equals("RSA")) return;
        String kind = key.getParams() instanceof NamedParameterSpec named ? named.getName() : key.getAlgorithm();
        if (key instanceof ECKey elliptic) {
            AlgorithmParameters curve = AlgorithmParameters.getInstance("EC");
            curve.init(elliptic.getParams());
            if (CURVES.contains(curve.getParameterSpec(ECGenParameterSpec.class).getName())) return;
            kind = "the curve " + curve;
        }
        throw new GeneralSecurityException(
                "%s uses %s, which not every peer and client accepts; use P-256, P-384 or RSA"
                        .formatted(KEY_FILE, kind));
    }

    private static X509Certificate certificateOf(PrivateKey key, List<X509Certificate> certificates)
            throws GeneralSecurityException {
        Signature signature = Signature.getInstance(signatureFor(key));
        signature.initSign(key);
        byte[] signed = signature.sign();
        for (X509Certificate each : certificates) {
            try {
                signature.initVerify(each.getPublicKey());
                if (signature.verify(signed)) return each;
            } catch (InvalidKeyException | SignatureException _) {
                // Its key is of another kind or size.
            }
        }
        throw new GeneralSecurityException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE);
    }

    public static String signatureFor(PrivateKey key) {
        return key instanceof ECKey ? "SHA256withECDSA" : "SHA256withRSA";
    }

    /** As far up as the candidates reach. Of an authority's old and renewed certificates it takes the later. */
    private static List<X509Certificate> withIssuers(X509Certificate first, List<X509Certificate> candidates) {
        List<X509Certificate> path = new ArrayList<>();
        Optional<X509Certificate> next = Optional.of(first);
        while (next.isPresent()) {
            X509Certificate last = next.get();
            path.add(last);
            if (hasSigned(last, last)) break;
            next = candidates.stream()
                    .filter(issuer -> !path.contains(issuer) && hasSigned(issuer, last))
                    .max(Comparator.comparing(X509Certificate::getNotAfter));
        }
        return List.copyOf(path);
    }

    private static boolean hasSigned(X509Certificate issuer, X509Certificate certificate) {
        if (!issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) return false;
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
        // It never leaves memory, and PKCS #12 would spend a cold start on stretching an empty password.
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
