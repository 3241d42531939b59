package io.kestrel.lab.cli.torture;

import io.kestrel.cli.Main;
import io.kestrel.lab.torture.machine.Hardware;
import java.io.IOException;

/** The same as {@code kestrel node}, but on a disk and a clock that the torture run controls. */
public final class TorturedNode {
    private TorturedNode() {}

    public static void main(String[] arguments) throws IOException {
        Hardware hardware = Hardware.ofThisProcess();
        Main.runNode(arguments, hardware::fit);
    }
}
