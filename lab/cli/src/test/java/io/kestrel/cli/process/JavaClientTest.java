package io.kestrel.cli.process;

final class JavaClientTest extends ClientScenarios {
    @Override
    Runner newRunner() {
        return new JavaRunner();
    }
}
