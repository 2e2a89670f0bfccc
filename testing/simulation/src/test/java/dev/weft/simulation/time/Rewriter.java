package dev.weft.simulation.time;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Redirects a class's calls to stand-ins, and its monitors to {@link Monitors}. A stand-in is a public static method with
 * the name and types of the method that it replaces, and any receiver as its first parameter.
 */
public final class Rewriter {
    private static final ClassDesc MONITORS = ClassDesc.of(Monitors.class.getName());
    private static final MethodTypeDesc TAKES_OBJECT = MethodTypeDesc.of(CD_void, CD_Object);

    private static final Set<Kind> INVOCATIONS = Set.of(Kind.STATIC, Kind.VIRTUAL, Kind.INTERFACE_VIRTUAL);

    /** Without a stand-in these would hang the simulation, or escape from it. */
    private static final Pattern ESCAPES = Pattern.compile(
            "java/lang/(Thread.*\\.(sleep|join|startVirtualThread)|Object\\.wait)"
                    + "|java/util/concurrent/(Executors\\..*|.*\\.(take|await|acquire|join|timedWait|park.*)|.*Future.*\\.get)");

    private final Map<String, ClassDesc> standIns = new HashMap<>();
    private final ClassFile format;

    public Rewriter(ClassLoader source, List<byte[]> standInClasses) {
        format = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.defaultResolver()
                .orElse(ClassHierarchyResolver.ofResourceParsing(source).cached())));
        standInClasses.stream()
                .map(format::parse)
                .forEach(model -> model.methods().stream()
                        .filter(method -> method.flags().has(AccessFlag.PUBLIC)
                                && method.flags().has(AccessFlag.STATIC))
                        .forEach(method -> standIns.put(
                                method.methodName().stringValue()
                                        + method.methodType().stringValue(),
                                model.thisClass().asSymbol())));
    }

    public synchronized byte[] rewrite(byte[] bytes) {
        return format.transformClass(format.parse(bytes), (builder, member) -> {
            if (member instanceof MethodModel method) {
                builder.transformMethod(method, (into, part) -> rewrite(method, part, into));
            } else {
                builder.with(member);
            }
        });
    }

    private void rewrite(MethodModel method, MethodElement part, MethodBuilder into) {
        // A static monitor guards what all simulations share, so it stays real.
        boolean locks =
                method.flags().has(AccessFlag.SYNCHRONIZED) && !method.flags().has(AccessFlag.STATIC);
        switch (part) {
            case AccessFlags flags when locks -> into.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
            case CodeModel body when locks -> into.withCode(code -> underLock(body, code));
            case CodeModel body -> into.withCode(code -> body.forEach(step -> redirect(step, code)));
            default -> into.with(part);
        }
    }

    private void underLock(CodeModel body, CodeBuilder code) {
        code.aload(0).invokestatic(MONITORS, "enter", TAKES_OBJECT);
        Label start = code.newBoundLabel();
        for (CodeElement step : body) {
            if (step instanceof ReturnInstruction) {
                code.aload(0).invokestatic(MONITORS, "exit", TAKES_OBJECT);
            }
            redirect(step, code);
        }
        Label end = code.newBoundLabel();
        code.aload(0).invokestatic(MONITORS, "exit", TAKES_OBJECT).athrow();
        code.exceptionCatchAll(start, end, end);
    }

    private void redirect(CodeElement step, CodeBuilder code) {
        switch (step) {
            case MonitorInstruction monitor ->
                code.invokestatic(MONITORS, monitor.opcode() == Opcode.MONITORENTER ? "enter" : "exit", TAKES_OBJECT);
            case InvokeInstruction call -> redirect(call, code);
            case InvokeDynamicInstruction lambda ->
                code.invokedynamic(DynamicCallSiteDesc.of(
                        lambda.bootstrapMethod(),
                        lambda.name().stringValue(),
                        lambda.typeSymbol(),
                        lambda.bootstrapArgs().stream().map(this::redirect).toArray(ConstantDesc[]::new)));
            default -> code.with(step);
        }
    }

    /** Redirects a method reference too. */
    private ConstantDesc redirect(ConstantDesc constant) {
        if (constant instanceof DirectMethodHandleDesc method && INVOCATIONS.contains(method.kind())) {
            ClassDesc standIn =
                    standIns.get(method.methodName() + method.invocationType().descriptorString());
            if (standIn != null) {
                return MethodHandleDesc.ofMethod(Kind.STATIC, standIn, method.methodName(), method.invocationType());
            }
        }
        return constant;
    }

    private void redirect(InvokeInstruction call, CodeBuilder code) {
        String name = call.name().stringValue();
        MethodTypeDesc type = call.opcode() == Opcode.INVOKESTATIC
                ? call.typeSymbol()
                : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
        ClassDesc standIn = standIns.get(name + type.descriptorString());
        if (standIn != null) {
            code.invokestatic(standIn, name, type);
            return;
        }
        String target = call.owner().asInternalName() + "." + name;
        if (ESCAPES.matcher(target).matches()) {
            code.ldc(target).invokestatic(ClassDesc.of(Rewriter.class.getName()), "refuse", TAKES_OBJECT);
        }
        code.with(call);
    }

    public static void refuse(Object method) {
        Scheduler.current().fail(method + " needs a stand-in in " + Jdk.class.getName(), new Throwable());
        Scheduler.current().pass(Scheduler.FOREVER);
    }
}
