package io.kestrel.archive.store;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Where an archive lies. It holds no credential, so it may be printed. */
public sealed interface ArchiveLocation {
    String FORMS = "a folder, or s3://BUCKET/PREFIX with an optional ?endpoint=URL&region=NAME";

    /** Touches neither the disk nor the network. */
    ObjectStore open();

    /** What {@link #parse} takes for this very place, in any working folder. */
    String inFull();

    record Folder(Path path) implements ArchiveLocation {
        @Override
        public ObjectStore open() {
            return new FolderStore(path.toAbsolutePath());
        }

        @Override
        public String inFull() {
            return path.toAbsolutePath().toString();
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }

    /** @param prefix empty, or ending with a slash */
    record Bucket(
            String name,
            String prefix,
            @Nullable URI endpoint,
            @Nullable String region) implements ArchiveLocation {
        @Override
        public ObjectStore open() {
            return new S3Store(this);
        }

        @Override
        public String inFull() {
            var settings = new StringJoiner("&");
            if (endpoint != null) settings.add("endpoint=" + endpoint);
            if (region != null) settings.add("region=" + region);
            return "s3://" + name + "/" + escaped(prefix)
                    + (settings.length() == 0 ? "" : "?" + escaped(settings.toString()));
        }

        private static String escaped(String text) {
            return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
        }

        @Override
        public String toString() {
            return "s3://" + name + "/" + prefix;
        }
    }

    /** @throws IllegalArgumentException which does not repeat the text, since that may hold a secret by mistake */
    static ArchiveLocation parse(String text) {
        if (text.isBlank()) throw new IllegalArgumentException("It is empty. Give " + FORMS);
        if (!text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]+:/.*")) return new Folder(Path.of(text));
        if (!text.startsWith("s3://")) throw new IllegalArgumentException("It is a URL of another kind. Give " + FORMS);
        if (text.contains("@")) throw credentialsDoNotBelong();
        try {
            var url = new URI(text);
            if (url.getAuthority() == null || url.getAuthority().contains(":") || url.getFragment() != null)
                throw new IllegalArgumentException("It names no bucket. Give " + FORMS);
            String prefix = url.getPath().replaceAll("^/+|/+$", "");
            Map<String, String> settings = settingsIn(url.getQuery());
            return new Bucket(
                    url.getAuthority(),
                    prefix.isEmpty() ? "" : prefix + "/",
                    settings.get("endpoint") instanceof String endpoint ? endpoint(endpoint) : null,
                    settings.get("region"));
        } catch (URISyntaxException _) {
            throw new IllegalArgumentException("It is not a valid URL. Give " + FORMS);
        }
    }

    private static Map<String, String> settingsIn(@Nullable String query) {
        Map<String, String> settings = new HashMap<>();
        if (query == null) return settings;
        for (String setting : query.split("&")) {
            String[] parts = setting.split("=", 2);
            if (parts.length != 2
                    || parts[1].isBlank()
                    || !Set.of("endpoint", "region").contains(parts[0])) throw credentialsDoNotBelong();
            settings.put(parts[0], parts[1]);
        }
        return settings;
    }

    private static URI endpoint(String text) throws URISyntaxException {
        var url = new URI(text);
        if (!text.matches("https?://[^?@]+") || url.getHost() == null)
            throw new IllegalArgumentException("Its endpoint must be like https://HOST:PORT");
        return url;
    }

    private static IllegalArgumentException credentialsDoNotBelong() {
        return new IllegalArgumentException("It may set only endpoint and region. Credentials come from "
                + "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, from ~/.aws/credentials, or from the machine's role");
    }
}
