package io.kestrel.views;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets a handler's statement that might commit run only in the transaction that has marked the checkpoint. A commit there
 * stops the view. After a rollback it would leave no trace, and what it had committed would be made again.
 */
record CommitGuard(Dialect dialect, Check stillMarked) {
    /** For work that is safe to repeat. */
    static final CommitGuard NONE = new CommitGuard(Dialect.STANDARD, () -> {});

    /** Of the whole transaction, and not to a savepoint. */
    private static final Pattern ROLLS_BACK =
            Pattern.compile("(?i)(ROLLBACK|ABORT)\\b(?!(\\s++(WORK|TRANSACTION))?\\s++TO\\b)");

    @FunctionalInterface
    interface Check {
        void run() throws SQLException;
    }

    /** Whether {@link #before} has anything to do. */
    boolean watches(String text) {
        List<String> statements = SqlScript.statements(text);
        return statements.size() > 1 || statements.stream().anyMatch(dialect::mightCommit);
    }

    void before(String text) throws SQLException {
        List<String> statements = SqlScript.statements(text);
        // There would be no moment for the check.
        for (int i = 0; i < statements.size() - 1; i++) {
            if (ROLLS_BACK.matcher(statements.get(i)).lookingAt())
                throw new SQLException(
                        "a handler may not roll back and go on: the view commits with its checkpoint", "2D000");
        }
        if (statements.stream().anyMatch(dialect::mightCommit)) stillMarked.run();
    }

    /** @param prepared its text, or null for a plain statement */
    Object around(Class<?> type, Statement statement, @Nullable String prepared, Connection owner) {
        List<String> batch = new ArrayList<>();
        return Proxy.newProxyInstance(
                CommitGuard.class.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    String name = method.getName();
                    if (name.equals("getConnection")) return owner;
                    if (name.equals("equals")) return isSame(proxy, arguments[0]);
                    String given = arguments != null && arguments[0] instanceof String text ? text : null;
                    if (name.equals("addBatch") && given != null) batch.add(given);
                    if (name.equals("clearBatch")) batch.clear();
                    if (name.startsWith("execute")) {
                        String text = given != null ? given : prepared != null ? prepared : String.join("\n;", batch);
                        if (name.endsWith("Batch")) batch.clear();
                        before(text);
                    }
                    return invoke(method, statement, arguments);
                });
    }

    static @Nullable Object invoke(Method method, Object target, Object @Nullable [] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(Object one, Object other) {
        return one == other;
    }
}
