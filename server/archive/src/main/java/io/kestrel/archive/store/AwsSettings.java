package io.kestrel.archive.store;

import java.nio.file.AccessDeniedException;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.InstanceProfileRegionProvider;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** The region and the credentials, from wherever Amazon's own tools take them. */
final class AwsSettings implements AwsCredentialsProvider, AutoCloseable {
    /** Its message names where they were to come from. */
    static final class NoCredentials extends RuntimeException {
        private static final long serialVersionUID = 1;

        /** Not its cause, since the SDK replaces an exception that has certain causes. */
        final RuntimeException reason;

        NoCredentials(String source, RuntimeException reason) {
            super(source);
            this.reason = reason;
        }
    }

    private final DefaultCredentialsProvider chain =
            DefaultCredentialsProvider.builder().build();

    /**
     * The region also becomes this process's, if that has none. Without one the SDK would ask Amazon's global token service
     * for a role, even if AWS_ENDPOINT_URL_STS names another.
     */
    static Region adoptRegionOf(ArchiveLocation.Bucket bucket) {
        Region region = regionOf(bucket);
        if (SdkSystemSetting.AWS_REGION.getStringValue().isEmpty())
            System.setProperty(SdkSystemSetting.AWS_REGION.property(), region.id());
        return region;
    }

    private static Region regionOf(ArchiveLocation.Bucket bucket) {
        if (bucket.region() instanceof String given) return Region.of(given);
        return new AwsRegionProviderChain(
                        new SystemSettingsRegionProvider(),
                        () -> System.getenv("AWS_DEFAULT_REGION") instanceof String name ? Region.of(name) : null,
                        new AwsProfileRegionProvider(),
                        // The machine's region says nothing about another store.
                        () -> hasEndpoint(bucket) ? null : new InstanceProfileRegionProvider().getRegion(),
                        () -> Region.US_EAST_1)
                .getRegion();
    }

    static boolean hasEndpoint(ArchiveLocation.Bucket bucket) {
        return bucket.endpoint() != null
                || System.getenv("AWS_ENDPOINT_URL_S3") != null
                || System.getenv("AWS_ENDPOINT_URL") != null;
    }

    static void requireReadableProfiles() throws AccessDeniedException {
        try {
            ProfileFile.defaultProfileFile();
        } catch (RuntimeException mayQuoteALine) {
            throw new AccessDeniedException(
                    null,
                    null,
                    "the AWS credentials or config file cannot be read; check its syntax, and save it as UTF-8 with no byte order mark, not as UTF-16");
        }
    }

    /** The chain says only that every source failed. So the one that was set up is asked again, for its own reason. */
    @Override
    public AwsCredentials resolveCredentials() {
        try {
            return chain.resolveCredentials();
        } catch (RuntimeException failure) {
            if (!(failure instanceof SdkClientException) || failure.getCause() != null)
                throw new NoCredentials("the source that gave them before", failure);
        }
        if (SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE.getStringValue().isPresent())
            return from(
                    "the role of AWS_ROLE_ARN and AWS_WEB_IDENTITY_TOKEN_FILE",
                    WebIdentityTokenFileCredentialsProvider::create);
        if (SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI.getStringValue().isPresent()
                || SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI
                        .getStringValue()
                        .isPresent()) return from("the container's role", ContainerCredentialsProvider::create);
        return from(
                "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the machine's role or the profile '%s'"
                        .formatted(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow()),
                ProfileCredentialsProvider::create);
    }

    private static <T extends AwsCredentialsProvider & SdkAutoCloseable> AwsCredentials from(
            String name, Supplier<T> source) {
        try (T provider = source.get()) {
            return provider.resolveCredentials();
        } catch (RuntimeException failure) {
            throw new NoCredentials(name, failure);
        }
    }

    @Override
    public void close() {
        chain.close();
    }
}
