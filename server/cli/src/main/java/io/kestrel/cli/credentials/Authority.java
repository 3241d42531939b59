package io.kestrel.cli.credentials;

import io.kestrel.consensus.peer.NodeCertificate;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A certificate authority of a cluster's own, with P-256 keys. */
final class Authority {
    static final String KEY_FILE = "ca.key";

    private static final Duration LIFE = Duration.ofDays(20 * 365);
    /** For machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(X509Certificate certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    static void create(Path dir) throws IOException, GeneralSecurityException {
        KeyPair pair = newKeys();
        var name = new X500Principal("CN=Kestrel authority " + UUID.randomUUID());
        X509v3CertificateBuilder draft = draft(name, name, pair, LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        PrivateFiles.write(
                dir.resolve(KEY_FILE), pem("PRIVATE KEY", pair.getPrivate().getEncoded()));
        PrivateFiles.write(dir.resolve(NodeCertificate.AUTHORITY_FILE), sign(draft, pair.getPrivate()));
    }

    static Authority open(Path dir) throws IOException, GeneralSecurityException {
        return new Authority(
                PemFiles.certificates(dir.resolve(NodeCertificate.AUTHORITY_FILE))
                        .getFirst(),
                PemFiles.key(dir.resolve(KEY_FILE)));
    }

    /** Fills the folder that a node is given with {@code --tls}. */
    void issue(Path folder, List<String> uris, String id, Collection<String> hosts, Duration life)
            throws IOException, GeneralSecurityException {
        KeyPair pair = newKeys();
        GeneralName[] names = Stream.concat(
                        hosts.stream().map(Authority::nameOf),
                        uris.stream().map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri)))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubjectX500Principal(), new X500Principal("CN=" + id), pair, life)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
        PrivateFiles.write(
                folder.resolve(NodeCertificate.KEY_FILE),
                pem("PRIVATE KEY", pair.getPrivate().getEncoded()));
        PrivateFiles.write(
                folder.resolve(NodeCertificate.AUTHORITY_FILE), pem("CERTIFICATE", certificate.getEncoded()));
        PrivateFiles.write(folder.resolve(NodeCertificate.CERTIFICATE_FILE), sign(draft, key));
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, KeyPair pair, Duration life)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(life)),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static String sign(X509v3CertificateBuilder draft, PrivateKey signer)
            throws IOException, GeneralSecurityException {
        try {
            return pem(
                    "CERTIFICATE",
                    draft.build(new JcaContentSignerBuilder(NodeCertificate.signatureFor(signer)).build(signer))
                            .getEncoded());
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static GeneralName nameOf(String host) {
        String bare = host.replaceAll("[\\[\\]]", "");
        return new GeneralName(IPAddress.isValid(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String pem(String label, byte[] der) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(label, der));
        }
        return text.toString();
    }
}
