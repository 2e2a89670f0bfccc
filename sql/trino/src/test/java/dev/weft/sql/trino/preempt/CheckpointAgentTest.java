package dev.weft.sql.trino.preempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import dev.weft.sql.preempt.CheckpointAgent;
import io.trino.likematcher.LikeMatcher;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent's changes to classes, without starting a node. {@code HostileClientsTest} cancels real queries. */
final class CheckpointAgentTest {
    private static final String GENERATED = "io.trino.$gen.SqlRoutine_1";

    @Test
    void everyClassThatGetsCheckpointsIsStillValid() throws IOException {
        Set<String> changed = new TreeSet<>();
        for (ClassPath.ClassInfo type :
                ClassPath.from(LikeMatcher.class.getClassLoader()).getAllClasses()) {
            if (type.getName().matches("io\\.(trino|airlift)\\.[\\w.]+(\\$\\w+)*")
                    && transformed(type.getName(), type.asByteSource().read()) instanceof byte[] code) {
                // The JDK offers no way to verify older classes without loading them.
                if (ClassFile.of().parse(code).majorVersion() >= ClassFile.JAVA_7_VERSION) {
                    assertThat(ClassFile.of().verify(code)).as(type.getName()).isEmpty();
                }
                // The report of a failure gets a call that shortens it, and no checkpoint.
                if (!type.getName().equals("io.trino.execution.ExecutionFailureInfo")) {
                    changed.add(type.getPackageName());
                }
            }
        }
        // A new release of Trino may move code out of the packages that the agent knows.
        assertThat(changed)
                .contains(
                        "io.trino.cost",
                        "io.trino.spi.block",
                        "io.trino.jsonpath",
                        "io.trino.likematcher",
                        "io.trino.operator.scalar",
                        "io.trino.operator.window.matcher",
                        "io.trino.sql.analyzer",
                        "io.trino.sql.ir.optimizer",
                        "io.trino.sql.planner.iterative.rule",
                        "io.airlift.joni",
                        "io.airlift.slice")
                .doesNotContain("io.trino.operator.exchange", "io.trino.execution", "io.trino.memory");
    }

    @Test
    void anEmptyLoopStops() {
        assertThatThrownBy(() -> runInterrupted(endlessLoopAfter(0)))
                .hasRootCauseInstanceOf(CancellationException.class);
    }

    /** It would loop two billion times. A query's call is refused before that, so Trino's own function is called here. */
    @Test
    void aLoopInTheLibraryOfDistributionsStops() throws ReflectiveOperationException {
        String caller = "io.trino.operator.scalar.MathFunctions";
        Method beta = new ClassLoader(CheckpointAgent.class.getClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                if (!name.startsWith("org.apache.commons.math3.") && !name.equals(caller)) {
                    return super.loadClass(name, resolve);
                }
                if (findLoadedClass(name) instanceof Class<?> loaded) {
                    return loaded;
                }
                try {
                    byte[] plain = Resources.toByteArray(Resources.getResource(name.replace('.', '/') + ".class"));
                    byte[] code =
                            name.equals(caller) ? plain : Objects.requireNonNullElse(transformed(name, plain), plain);
                    return defineClass(name, code, 0, code.length);
                } catch (IOException e) {
                    throw new ClassNotFoundException(name, e);
                }
            }
        }.loadClass(caller).getMethod("betaCdf", double.class, double.class, double.class);
        assertThat((double) beta.invoke(null, 20, 20, 0.5)).isBetween(0.499, 0.501);

        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> beta.invoke(null, 1e30, 1e30, 0.5))
                    .hasRootCauseInstanceOf(CancellationException.class);
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void aLoopWithNoRoomForACheckpointIsNotLoaded() {
        assertThatThrownBy(() -> runInterrupted(endlessLoopAfter(65_531))).isInstanceOf(ClassFormatError.class);
    }

    @Test
    void theMakingOfALargeArrayStopsAndThatOfASmallOneDoesNot() throws ReflectiveOperationException {
        assertThatThrownBy(() -> runInterrupted(makingAnArray(8193)))
                .hasRootCauseInstanceOf(CancellationException.class);
        runInterrupted(makingAnArray(8192));
    }

    /** Each case has a new thread, since one that could not be stopped passes its next checkpoints unseen for a moment. */
    @ParameterizedTest
    @ValueSource(strings = {"close", "destroyIfNecessary"})
    void aLoopThatWindsSomethingUpRunsToItsEnd(String method) throws ExecutionException, InterruptedException {
        FutureTask<Void> windingUp = new FutureTask<>(() -> {
            runInterrupted(method, code -> {
                code.bipush(10).istore(0);
                Label start = code.newBoundLabel();
                code.iinc(0, -1).iload(0).ifgt(start).return_();
            });
            return null;
        });
        Thread.ofPlatform().start(windingUp);
        windingUp.get();
    }

    private static Consumer<CodeBuilder> makingAnArray(int length) {
        return code -> code.loadConstant(length).newarray(TypeKind.BYTE).pop().return_();
    }

    private static Consumer<CodeBuilder> endlessLoopAfter(int idleInstructions) {
        return code -> {
            for (int each = 0; each < idleInstructions; each++) {
                code.nop();
            }
            Label start = code.newBoundLabel();
            code.goto_(start);
        };
    }

    private static void runInterrupted(Consumer<CodeBuilder> body) throws ReflectiveOperationException {
        runInterrupted("run", body);
    }

    /** Makes a class with such a method, and runs it on an interrupted thread. */
    private static void runInterrupted(String method, Consumer<CodeBuilder> body) throws ReflectiveOperationException {
        byte[] plain = ClassFile.of()
                .build(
                        ClassDesc.of(GENERATED),
                        type -> type.withFlags(ClassFile.ACC_PUBLIC)
                                .withMethodBody(
                                        method,
                                        ConstantDescs.MTD_void,
                                        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
                                        body));
        byte[] code = Objects.requireNonNull(transformed(GENERATED, plain));
        Class<?> loaded = new ClassLoader(CheckpointAgent.class.getClassLoader()) {
            Class<?> define() {
                return defineClass(GENERATED, code, 0, code.length);
            }
        }.define();
        Thread.currentThread().interrupt();
        try {
            loaded.getMethod(method).invoke(null);
        } finally {
            Thread.interrupted();
        }
    }

    private static byte[] transformed(String name, byte[] code) {
        return new CheckpointAgent().transform(null, name.replace('.', '/'), null, null, code);
    }
}
