package dev.weft.sql.preempt;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Puts a {@link Checkpoint} into every loop of the {@link PreemptibleCode}, as its classes are loaded. Java cannot stop a
 * thread from outside, and whatever takes long is a loop or a recursion. Trino's recursions go through visitors, and its
 * streams through lambdas, so those begin with a checkpoint too. So does the making of a large array, since a few can fill the heap. The launcher names this class's jar in {@code -javaagent}.
 */
public final class CheckpointAgent implements ClassFileTransformer {
    private static final ClassDesc CHECKPOINT = ClassDesc.of(Checkpoint.class.getName());
    private static final ClassDesc HOT_LOOPS = ClassDesc.of(HotLoops.class.getName());

    /** A checkpoint leaves the stack and the variables as they were, so each method keeps its map of them. To derive it anew would load classes. */
    private static final ClassFile FORMAT = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

    /** Types and expressions share their parts, so a small one can stand for a huge tree, through which these recur. */
    private static final Set<String> OF_EVERY_OBJECT = Set.of("equals", "hashCode", "toString");

    public static void premain(String options, Instrumentation instrumentation) {
        // A transformer cannot use a class while that class is itself being loaded, so these are loaded first.
        EngineObjects.includes("");
        PreemptibleCode.includes("");
        instrumentation.addTransformer(new CheckpointAgent());
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] code) {
        if (name == null) {
            return null;
        }
        if (EngineObjects.includes(name)) {
            byte[] checked = withCheckpoints(name.replace('/', '.'), code, CHECKPOINT);
            return EngineObjects.withCalls(name, checked == null ? code : checked);
        }
        String className = name.replace('/', '.');
        try {
            return withCheckpoints(className, code, PreemptibleCode.isHot(className) ? HOT_LOOPS : CHECKPOINT);
        } catch (IllegalArgumentException _) {
            // A client's routine can be so long that no checkpoint fits. The JVM would take an exception for "load it
            // as it is".
            return new byte[] {0};
        }
    }

    /** Returns a class's bytes with checkpoints added, or null if the class needs none. */
    private static byte[] withCheckpoints(String className, byte[] code, ClassDesc callee) {
        boolean inLoops = PreemptibleCode.includes(className);
        boolean atArrays = PreemptibleCode.copiesValues(className);
        if (!inLoops && !atArrays) {
            return null;
        }
        Predicate<MethodModel> needsCheckpoints = method -> method.code()
                .filter(body -> inLoops && (isCallback(method) || hasLoop(body))
                        || atArrays && body.elementStream().anyMatch(CheckpointAgent::makesArray))
                .isPresent();
        ClassModel type = FORMAT.parse(code);
        if (type.methods().stream().noneMatch(needsCheckpoints)) {
            return null;
        }
        return FORMAT.transformClass(type, (builder, element) -> {
            if (element instanceof MethodModel method && needsCheckpoints.test(method)) {
                builder.transformMethod(
                        method,
                        MethodTransform.transformingCode(
                                new Insertion(method, inLoops, atArrays, callee, new HashSet<>())));
            } else {
                builder.with(element);
            }
        });
    }

    /** Whether an instruction makes an array of primitives, whose length is on top of the stack, or at most that. */
    private static boolean makesArray(CodeElement element) {
        return element instanceof NewPrimitiveArrayInstruction
                || element instanceof InvokeInstruction call
                        && call.owner().name().equalsString("java/util/Arrays")
                        && call.name().stringValue().startsWith("copyOf")
                        && call.type().stringValue().contains("I)");
    }

    private static boolean isCallback(MethodModel method) {
        String name = method.methodName().stringValue();
        return name.startsWith("visit") || name.startsWith("lambda$") || OF_EVERY_OBJECT.contains(name);
    }

    private static boolean hasLoop(CodeModel code) {
        Set<Label> behind = new HashSet<>();
        for (CodeElement element : code) {
            if (jumpsBack(element, behind)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether an instruction closes a loop. It must be given a method's elements in order, since it collects their
     * labels.
     */
    private static boolean jumpsBack(CodeElement element, Set<Label> behind) {
        if (element instanceof LabelTarget target) {
            behind.add(target.label());
        }
        return element instanceof BranchInstruction jump && behind.contains(jump.target());
    }

    private record Insertion(MethodModel method, boolean inLoops, boolean atArrays, ClassDesc callee, Set<Label> behind)
            implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            if (inLoops && isCallback(method)) {
                addCheckpoint(code);
            }
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            if (inLoops && jumpsBack(element, behind)) {
                addCheckpoint(code);
            } else if (atArrays && makesArray(element)) {
                code.dup().invokestatic(CHECKPOINT, "beforeArrayOf", MethodTypeDesc.of(CD_void, CD_int));
            }
            code.with(element);
        }

        @Override
        public void atEnd(CodeBuilder code) {
            method.code()
                    .flatMap(original -> original.findAttribute(Attributes.stackMapTable()))
                    .ifPresent(map -> code.with(StackMapTableAttribute.of(map.entries())));
        }

        private void addCheckpoint(CodeBuilder code) {
            code.invokestatic(callee, "passIfSafe", MTD_void);
        }
    }
}
