package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class DamageOnTheWayTest {
    private static final int BYTES = 1_000;

    private final byte[] content = new byte[BYTES];
    private int answers;

    @Test
    void aBurstOfDamagedAnswersIsWaitedOut() throws IOException {
        assertThat(readFlipping(answer -> answer < 12 ? answer + 1 : 0)).isEqualTo(content);
    }

    @Test
    void theSameDamageEachTimeIsTheObjects() {
        assertThatThrownBy(() -> readFlipping(_ -> 1)).isInstanceOf(DamagedBlockException.class);
        assertThat(answers).isEqualTo(10);
    }

    private byte[] readFlipping(IntUnaryOperator bitsOfAnswer) throws IOException {
        new Random(1).nextBytes(content);
        var sound = new MemoryStore();
        InvocationHandler damaging = (_, method, arguments) -> {
            Object result = method.invoke(sound, arguments);
            if (result instanceof byte[] block && block.length >= BYTES)
                block[BYTES / 2] ^= (byte) bitsOfAnswer.applyAsInt(answers++);
            return result;
        };
        Class<?>[] types = {ObjectStore.class};
        var store = (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, damaging);
        var objects = new ArchiveObjects(store, "", Duration.ofMinutes(1));
        objects.put("segment", ByteSource.of(content), BYTES);
        return objects.open("segment").read(0, BYTES);
    }
}
