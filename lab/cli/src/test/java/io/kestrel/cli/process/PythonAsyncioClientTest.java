package io.kestrel.cli.process;

final class PythonAsyncioClientTest extends PythonScenarios {
    PythonAsyncioClientTest() {
        super("asyncio");
    }
}
