package io.kestrel.disks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One unsynced change to a directory: a creation, removal or rename. Hard links keep the files the names had. */
record NameChange(Path folder, long number, List<Path> names) {
    static NameChange save(Path folder, long number, List<Path> names) throws IOException {
        var change = new NameChange(
                folder,
                number,
                names.stream().map(name -> name.toAbsolutePath().normalize()).toList());
        for (int i = 0; i < names.size(); i++) {
            Files.deleteIfExists(change.formerFile(i));
            if (Files.exists(names.get(i))) Files.createLink(change.formerFile(i), names.get(i));
        }
        Files.write(change.listFile(), change.names.stream().map(Path::toString).toList());
        return change;
    }

    /** Oldest first. */
    static List<NameChange> allIn(Path folder) throws IOException {
        var changes = new ArrayList<NameChange>();
        try (var files = Files.newDirectoryStream(folder, Unsynced.NAMES + "*")) {
            for (Path file : files) {
                long number = Long.parseLong(file.getFileName().toString().substring(Unsynced.NAMES.length()));
                changes.add(new NameChange(
                        folder,
                        number,
                        Files.readAllLines(file).stream().map(Path::of).toList()));
            }
        }
        changes.sort(Comparator.comparingLong(NameChange::number));
        return changes;
    }

    boolean touches(Path directory) {
        Path wanted = directory.toAbsolutePath().normalize();
        return names.stream().anyMatch(name -> wanted.equals(name.getParent()));
    }

    void undo() throws IOException {
        for (int i = 0; i < names.size(); i++) {
            Path name = names.get(i);
            if (!Files.isDirectory(name.resolveSibling("."))) continue;
            Files.deleteIfExists(name);
            if (Files.exists(formerFile(i))) Files.move(formerFile(i), name);
        }
    }

    void forget() throws IOException {
        Files.delete(listFile());
        for (int i = 0; i < names.size(); i++) Files.deleteIfExists(formerFile(i));
    }

    private Path listFile() {
        return folder.resolve(Unsynced.NAMES + number);
    }

    private Path formerFile(int name) {
        return folder.resolve("former-" + number + "-" + name);
    }
}
