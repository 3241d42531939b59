package io.kestrel.lab.torture;

import io.kestrel.lab.torture.machine.Machine;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A fault that is in effect.
 *
 * @param victims the only machines that it harms, directly or through their links
 * @param hit whether it has had any effect so far; asked just before it is healed
 */
record Strike(List<Machine> victims, String detail, BooleanSupplier hit, Runnable heal) {
    Strike(List<Machine> victims, String detail, boolean hit, Runnable heal) {
        this(victims, detail, () -> hit, heal);
    }
}
