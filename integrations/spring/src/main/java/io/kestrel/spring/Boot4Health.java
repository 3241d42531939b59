package io.kestrel.spring;

import io.kestrel.client.KestrelClient;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The same as {@link Boot3Health}, from the packages to which Spring Boot 4 moved health. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass({HealthIndicator.class, ConditionalOnEnabledHealthIndicator.class})
class Boot4Health {
    @Bean
    @ConditionalOnEnabledHealthIndicator("kestrel")
    HealthIndicator kestrelHealthIndicator(KestrelClient client) {
        return () -> health(HealthReport.ofCluster(client));
    }

    @Bean
    @ConditionalOnEnabledHealthIndicator("kestrel-views")
    HealthIndicator kestrelViewsHealthIndicator(KestrelViews views) {
        return () -> health(HealthReport.ofViews(views));
    }

    private static Health health(HealthReport report) {
        return Health.status(report.status()).withDetails(report.details()).build();
    }
}
