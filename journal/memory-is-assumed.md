# Correct memory is an assumption

**The problem.** "A bit that flips in a request under way, a rule in memory or the JVM's own data can mislead a read or an append" stood among the known
issues, with an expected failure that flipped a bit of an append's confirmed findings.

**The proof that no fix exists.** Take any run that answers "committed" or "conflict". Some last instruction chooses between them, from a value in one register or word.
Flip that value after the last check. Every earlier check has passed, and the answer is wrong. A further checksum makes its own comparison that last instruction.

| Option | |
|---|---|
| More parity in the serial step | It narrows the window and never closes it. The index and the leader's window are checked already, since they hold bits for long. |
| Every voter repeats the serial step, and the client compares their answers | It moves the last instruction into the client, and costs each voter the leader's work. |
| **Require ECC memory** | Chosen. |

What the proof does not cover: a request's bytes lie unchecked for milliseconds, where one instruction's operand does for nanoseconds. So checks could still make this rarer.
It shows only that they cannot end it.

The assumption is stated in [the guarantees](../docs/guarantees.md#assumptions). `FlippedWindowFieldsTest.norIfTheBitIsOfAnAppendThatIsUnderWay`, which no store could pass, is deleted.
