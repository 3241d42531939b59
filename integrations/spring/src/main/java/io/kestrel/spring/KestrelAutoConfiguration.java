package io.kestrel.spring;

import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.views.View;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.nio.file.Path;
import javax.sql.DataSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.ssl.SslBundles;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;

/** Gives an application its {@link KestrelClient}, runs its {@link View} beans, and reports on both to Actuator. */
@AutoConfiguration
@EnableConfigurationProperties(KestrelProperties.class)
@Import({Boot3Health.class, Boot4Health.class})
public class KestrelAutoConfiguration {
    /** It connects in the background, so the application starts even while the cluster is down. */
    @Bean
    @ConditionalOnMissingBean
    KestrelClient kestrelClient(KestrelProperties settings, ObjectProvider<SslBundles> bundles) {
        KestrelClient.Builder client = KestrelClient.builder(settings.connect());
        if (settings.timeout() != null) client.timeout(settings.timeout());
        if (settings.ca() != null) client.tls(Path.of(settings.ca()));
        if (settings.sslBundle() != null) {
            client.credentials(Credentials.tlsTrusting(bundles.getObject()
                    .getBundle(settings.sslBundle())
                    .getManagers()
                    .getTrustManagerFactory()));
        }
        if (settings.token() != null && !settings.token().isBlank())
            client.token(settings.token().strip());
        if (settings.history() != null) client.history(settings.history());
        if (settings.zone() != null && !settings.zone().isBlank())
            client.zone(settings.zone().strip());
        if (settings.mostCalls() != null) client.mostCalls(settings.mostCalls());
        if (settings.shedExcess() != null) client.shedExcess(settings.shedExcess());
        return client.build();
    }

    @Bean
    @ConditionalOnMissingBean
    KestrelViews kestrelViews(KestrelClient client, ObjectProvider<View> views, ObjectProvider<DataSource> database) {
        return new KestrelViews(client, () -> views.orderedStream().toList(), database::getObject);
    }

    @Bean
    static KestrelListeners kestrelListeners(ApplicationContext context) {
        return new KestrelListeners(context);
    }

    @Configuration(proxyBeanMethods = false)
    @ConditionalOnClass(MeterBinder.class)
    static class Metrics {
        @Bean
        MeterBinder kestrelMeters(KestrelClient client, KestrelViews views) {
            return new KestrelMeters(client, views);
        }
    }
}
