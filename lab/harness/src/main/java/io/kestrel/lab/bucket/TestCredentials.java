package io.kestrel.lab.bucket;

/** Made-up credentials for buckets on this machine. */
public final class TestCredentials {
    public static final String ACCESS_KEY = "KESTRELTESTACCESSKEY";
    public static final String SECRET_KEY = "kestrel-test-secret-key";

    private TestCredentials() {}

    public static String[] jvmFlags() {
        return new String[] {
            "-Daws.accessKeyId=" + ACCESS_KEY, "-Daws.secretAccessKey=" + SECRET_KEY, "-Daws.disableEc2Metadata=true"
        };
    }

    public static void useInThisProcess() {
        System.setProperty("aws.accessKeyId", ACCESS_KEY);
        System.setProperty("aws.secretAccessKey", SECRET_KEY);
        System.setProperty("aws.disableEc2Metadata", "true");
    }
}
