package dev.weft.knownbugs;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that is marked as a {@link KnownBug}. */
public final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        KnownBug bug = method.getExecutable().getAnnotation(KnownBug.class);
        try {
            expect(bug.value(), bug.failsWith(), test);
        } catch (TestAbortedException stillThere) {
            // The suite counts these lines, to tell known bugs from tests that could not run.
            System.out.println("[KNOWN BUG] " + bug.value());
            throw stillThere;
        }
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        interceptTestMethod(test, method, context);
    }

    static void expect(String bug, String reason, Invocation<Void> test) {
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (mentions(failure, reason)) {
                throw new TestAbortedException("The bug %s is still there".formatted(bug), failure);
            }
            throw new AssertionError("The test of %s should have failed with '%s'".formatted(bug, reason), failure);
        }
        throw new AssertionError(
                "The bug %s is gone. Take the mark off its test, and update the journal and the README".formatted(bug));
    }

    private static boolean mentions(Throwable failure, String text) {
        return failure != null
                && (String.valueOf(failure.getMessage()).contains(text) || mentions(failure.getCause(), text));
    }
}
