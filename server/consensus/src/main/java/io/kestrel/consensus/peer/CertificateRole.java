package io.kestrel.consensus.peer;

import io.kestrel.log.batch.EntryFormat;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;

/** What a member's certificate lets its holder be. */
public enum CertificateRole {
    VOTER,
    REPLICA,
    /** It names neither role, like the voters' certificates of earlier releases and many of their replicas'. */
    NONE;

    public static final String VOTER_URI = "urn:kestrel:role:voter";
    public static final String REPLICA_URI = "urn:kestrel:role:replica";

    /** The cluster agrees on this entry format only once every voter shows its role, so from then on voting needs it. */
    public static final int REQUIRED_FROM_FORMAT = EntryFormat.ELAPSED_TIME;

    /** One that names both is a replica's. */
    public static CertificateRole of(X509Certificate certificate) {
        try {
            if (NodeCertificate.hasUri(certificate, REPLICA_URI)) return REPLICA;
            return NodeCertificate.hasUri(certificate, VOTER_URI) ? VOTER : NONE;
        } catch (CertificateParsingException _) {
            return REPLICA;
        }
    }

    public boolean mayVoteAt(int entryFormat) {
        return switch (this) {
            case VOTER -> true;
            case REPLICA -> false;
            case NONE -> entryFormat < REQUIRED_FROM_FORMAT;
        };
    }

    /** For a voter that may not. */
    public static String whatIsMissingFor(String voter) {
        return "the certificate of %s does not name the role %s. Make it one with 'kestrel certs --voter', and put that into its folder of --tls."
                .formatted(voter, VOTER_URI);
    }
}
