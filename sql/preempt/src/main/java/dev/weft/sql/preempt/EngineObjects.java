package dev.weft.sql.preempt;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds three kinds of the engine's objects as they are made, by calls that {@link CheckpointAgent} puts into their
 * constructors. A {@link Checkpoint} would come too late for them: an analysis can multiply its columns or the parts of a type until each collection
 * takes seconds, and an error, which may quote a huge value, outlives its query.
 */
public final class EngineObjects {
    private static final String COLUMN = "io/trino/sql/analyzer/Field";
    private static final String TYPE = "io/trino/spi/type/TypeDescriptor";

    /** These lose the middle of a long message, and a cause that has one. */
    private static final Set<String> ERRORS =
            Set.of("io/trino/spi/TrinoException", "io/trino/execution/ExecutionFailureInfo");

    private static final int MESSAGE_CHARACTERS_MAX = 20_000;
    private static final String GAP = " ... ";
    private static final ClassDesc SELF = ClassDesc.of(EngineObjects.class.getName());

    private static volatile Runnable columnCounter = () -> {};

    private static volatile Consumer<Object> typeCheck = _ -> {};

    private EngineObjects() {}

    /** The check is given each new type's descriptor, and may throw. */
    public static void onNewType(Consumer<Object> check) {
        typeCheck = check;
    }

    public static void checkType(Object descriptor) {
        typeCheck.accept(descriptor);
    }

    /** The counter runs on the thread that makes the column, and may throw. */
    public static void onNewColumn(Runnable counter) {
        columnCounter = counter;
    }

    public static void countColumn() {
        columnCounter.run();
    }

    public static String shortened(String message) {
        if (!isLong(message)) {
            return message;
        }
        int half = (MESSAGE_CHARACTERS_MAX - GAP.length()) / 2;
        return message.substring(0, half) + GAP + message.substring(message.length() - half);
    }

    public static Throwable shortened(Throwable cause) {
        return cause != null && isLong(cause.getMessage()) ? null : cause;
    }

    private static boolean isLong(String message) {
        return message != null && message.length() > MESSAGE_CHARACTERS_MAX;
    }

    static boolean includes(String internalName) {
        return COLUMN.equals(internalName) || TYPE.equals(internalName) || ERRORS.contains(internalName);
    }

    static byte[] withCalls(String internalName, byte[] code) {
        ClassFile format = ClassFile.of();
        ClassTransform constructors = (builder, element) -> {
            if (element instanceof MethodModel method && method.methodName().equalsString(INIT_NAME)) {
                CodeTransform calls = ERRORS.contains(internalName)
                        ? new Shortening(method.methodTypeSymbol())
                        : TYPE.equals(internalName) ? EngineObjects::check : EngineObjects::count;
                builder.transformMethod(method, MethodTransform.transformingCode(calls));
            } else {
                builder.with(element);
            }
        };
        return format.transformClass(format.parse(code), constructors);
    }

    private static void count(CodeBuilder code, CodeElement element) {
        if (element instanceof ReturnInstruction) {
            code.invokestatic(SELF, "countColumn", MTD_void);
        }
        code.with(element);
    }

    private static void check(CodeBuilder code, CodeElement element) {
        if (element instanceof ReturnInstruction) {
            code.aload(0).invokestatic(SELF, "checkType", MethodTypeDesc.of(CD_void, CD_Object));
        }
        code.with(element);
    }

    private record Shortening(MethodTypeDesc constructor) implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            for (int parameter = 0; parameter < constructor.parameterCount(); parameter++) {
                ClassDesc type = constructor.parameterType(parameter);
                if (type.equals(CD_String) || type.equals(CD_Throwable)) {
                    int slot = code.parameterSlot(parameter);
                    code.aload(slot)
                            .invokestatic(SELF, "shortened", MethodTypeDesc.of(type, type))
                            .astore(slot);
                }
            }
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    }
}
