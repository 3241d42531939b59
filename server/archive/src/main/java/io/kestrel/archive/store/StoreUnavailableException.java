package io.kestrel.archive.store;

import java.io.IOException;

/** Something is at the store's address, but it throttles, fails or is silent. So the address was hardly mistyped. */
public final class StoreUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    StoreUnavailableException(String message) {
        super(message);
    }
}
