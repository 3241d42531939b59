package io.kestrel.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.views.View;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.autoconfigure.ssl.SslAutoConfiguration;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.context.ApplicationContext;

/** The client's settings, and what may be absent. Whole applications are tested in lab/spring-boot3. */
class PropertiesTest {
    /** This module has both versions of health on its class path, which no application has. */
    private final ApplicationContextRunner application = new ApplicationContextRunner()
            .withClassLoader(new FilteredClassLoader("org.springframework.boot.health"))
            .withConfiguration(AutoConfigurations.of(SslAutoConfiguration.class, KestrelAutoConfiguration.class))
            .withPropertyValues("kestrel.connect=127.0.0.1:1");

    @Test
    @Tag("slow")
    void theShadedClientReachesASecuredNodeWithEitherKindOfTrust(@TempDir Path dir) {
        assertThat(KestrelClient.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .getPath())
                .contains("kestrel-client-shaded");
        try (LocalCluster cluster =
                LocalCluster.start(ClusterOptions.in(dir).nodes(1).light().secure(true))) {
            Secrets secrets = cluster.secrets().orElseThrow();
            ApplicationContextRunner writer = application.withPropertyValues(
                    "kestrel.connect=127.0.0.1:1," + cluster.addressList().getFirst(),
                    "kestrel.timeout=2m",
                    "kestrel.token=" + secrets.secret(Grant.APPEND));
            ApplicationContextRunner byFile = writer.withPropertyValues("kestrel.ca=" + secrets.authority());
            ApplicationContextRunner byBundle = writer.withPropertyValues(
                    "kestrel.ssl-bundle=store",
                    "spring.ssl.bundle.pem.store.truststore.certificate=file:" + secrets.authority());

            byFile.run(context -> assertThat(append(context)).isInstanceOf(AppendResult.Committed.class));
            byBundle.run(context -> assertThat(append(context)).isInstanceOf(AppendResult.Committed.class));
            byFile.withPropertyValues("kestrel.token=" + secrets.secret(Grant.READ))
                    .run(context -> assertThat(append(context)).satisfies(invalid(Invalid.Kind.FORBIDDEN)));
            byFile.withPropertyValues("kestrel.history=" + UUID.randomUUID())
                    .run(context -> assertThat(append(context)).satisfies(invalid(Invalid.Kind.OTHER_HISTORY)));
        }
    }

    @Test
    void anApplicationStartsWhileTheClusterIsDownAndIsNotHealthy() {
        application.run(context -> {
            HealthReport report = HealthReport.ofCluster(context.getBean(KestrelClient.class));

            assertThat(report.status()).isEqualTo("DOWN");
            assertThat(report.details()).containsKey("error");
        });
    }

    @Test
    void actuatorMicrometerAndADatabaseAreOptional() {
        application
                .withClassLoader(new FilteredClassLoader(
                        "org.springframework.boot.health", "org.springframework.boot.actuate", "io.micrometer"))
                .run(context -> assertThat(context)
                        .hasSingleBean(KestrelClient.class)
                        .doesNotHaveBean("kestrelHealthIndicator")
                        .doesNotHaveBean(MeterBinder.class));
    }

    @Test
    void theZoneReachesTheClient() {
        application
                .withPropertyValues("kestrel.zone=")
                .run(context -> assertThat(context).hasNotFailed());
        application
                .withPropertyValues("kestrel.zone=eu west")
                .run(context -> assertThat(context).getFailure().rootCause().hasMessageContaining("a zone's name"));
    }

    @Test
    void aViewWithoutADatabaseStopsTheStart() {
        application
                .withBean(View.class, () -> View.named("seats", Query.ALL).onEvent((_, _) -> {}))
                .run(context -> assertThat(context).getFailure().rootCause().hasMessageContaining("DataSource"));
    }

    @Test
    void aClientOfTheApplicationsOwnIsUsedInstead() {
        application
                .withBean("own", KestrelClient.class, () -> KestrelClient.connect("127.0.0.1:2"))
                .run(context ->
                        assertThat(context).getBeanNames(KestrelClient.class).containsExactly("own"));
    }

    @Test
    void settingsThatCannotWorkStopTheStart() {
        application
                .withPropertyValues("kestrel.connect=http://node")
                .run(context -> assertThat(context).getFailure().rootCause().hasMessageContaining("host:port"));
        application
                .withPropertyValues("kestrel.ca=ca.pem", "kestrel.ssl-bundle=store")
                .run(context -> assertThat(context).getFailure().rootCause().hasMessageContaining("not both"));
    }

    private static AppendResult append(ApplicationContext context) {
        return context.getBean(KestrelClient.class).append(Append.of(Event.of("E")));
    }

    private static Consumer<AppendResult> invalid(Invalid.Kind kind) {
        return answer -> assertThat(answer)
                .isInstanceOfSatisfying(
                        Invalid.class, invalid -> assertThat(invalid.kind()).isEqualTo(kind));
    }
}
