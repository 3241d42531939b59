package io.kestrel.spring;

import io.kestrel.client.KestrelClient;
import org.springframework.boot.actuate.autoconfigure.health.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.actuate.health.Health;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The health indicators for Spring Boot 3. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass({HealthIndicator.class, ConditionalOnEnabledHealthIndicator.class})
class Boot3Health {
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
