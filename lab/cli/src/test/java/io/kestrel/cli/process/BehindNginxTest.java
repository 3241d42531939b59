package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.gateway.access.Grant;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A real browser and a real nginx, which buffers as it does by default, before a node with tokens. */
class BehindNginxTest extends SecureProcessTest {
    private static final String NGINX = "/usr/sbin/nginx";

    private final int port = FreePorts.claim();

    @Test
    void anEventSourceShowsItsTokenInACookieAndGetsEachEventAtOnce() throws IOException {
        closedAfterwards(() -> FreePorts.release(port));
        if (!Files.isExecutable(Path.of(NGINX)))
            Skips.HERE.because("Nothing was tested behind nginx. Try 'apt install nginx'.");
        Browser browser = closedAfterwards(new Browser());
        startSecure(1);
        Files.writeString(dir.resolve("page.html"), """
                <p id="seats"></p><script>
                document.cookie = "kestrel-token=%s; Path=/v1/subscribe; Secure; SameSite=Strict";
                new EventSource("/v1/subscribe").onmessage = (sale) => seats.append(JSON.parse(sale.data).tags.join());
                </script>""".formatted(secrets().secret(Grant.READ)));
        startNginx();

        browser.open("http://127.0.0.1:" + port + "/page.html");
        committed(client().append(sale("A1", "ada")));

        browser.awaitText("#seats", "seat:A1");
        String admin = secrets().secret(Grant.ADMIN);
        assertThat(statusWithCookie("GET", "/v1/subscribe", "wrong")).isEqualTo(401);
        assertThat(statusWithCookie("GET", "/v1/status", admin)).isEqualTo(401);
        assertThat(statusWithCookie("POST", "/v1/append", admin)).isEqualTo(401);
        assertThat(statusWithCookie("HEAD", "/readyz?from=balancer", "none")).isEqualTo(200);
        assertThat(statusWithCookie("OPTIONS", "/readyz", "none")).isEqualTo(200);
    }

    private void startNginx() throws IOException {
        Path settings = Files.writeString(
                dir.resolve("nginx.conf"), """
                daemon off; master_process off; pid pid; events {}
                http {
                  access_log off;
                  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
                  # Or reports of progress would fill the buffer, and push the event out while the test still waits.
                  proxy_buffer_size 64k; proxy_buffers 8 64k;
                  server {
                    listen 127.0.0.1:%d;
                    location /page.html { root .; }
                    location / { proxy_pass https://%s; proxy_ssl_protocols TLSv1.3; }
                  }
                }""".formatted(port, first().spec().http()));
        Process nginx = new ProcessBuilder(NGINX, "-p", dir.toString(), "-c", settings.toString(), "-e", "stderr")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Reaper.watch(nginx);
        closedAfterwards(() -> Processes.kill(nginx));
        await("nginx", () -> statusWithCookie("GET", "/healthz", "none") == 200);
    }

    private int statusWithCookie(String method, String path, String token) {
        try (var http =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                    .header("Cookie", "theme=dark; kestrel-token=" + token)
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build();
            return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .thenApply(HttpResponse::statusCode)
                    .exceptionally(_ -> 0)
                    .join();
        }
    }
}
