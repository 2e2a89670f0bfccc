package dev.weft.sql.trino.mend;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.weft.sql.spi.Mend;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Puts each {@link Mend} in the place of Trino's method, as that method's class is loaded. Most faults are in static or
 * private methods, which no binding can replace. A cure at that level holds wherever SQL is planned or evaluated. The
 * launcher names this class's jar in {@code -javaagent}.
 */
public final class MendingAgent implements ClassFileTransformer {
    /** The classes that hold mends. They are read as files, since to load them would load Trino's before their time. */
    private static final List<String> MENDING_CLASSES = List.of(
            "AggregateMends",
            "ArgumentMends",
            "CacheMends",
            "CalendarMends",
            "ChanceMends",
            "ClockMends",
            "CodecMends",
            "ColumnSymbols",
            "CovarianceMends",
            "CreationMends",
            "DecimalMends",
            "DecoderMends",
            "DrawMends",
            "EqualityMends",
            "ExpressionMends",
            "FrameBounds",
            "FunctionMends",
            "HeapMends",
            "JoinMends",
            "JsonKeyMends",
            "JsonMends",
            "JsonPathMends",
            "ListingMends",
            "MethodCallMends",
            "MomentMends",
            "NamedQueryMends",
            "NumberMends",
            "OperatorMends",
            "OverflowMends",
            "ParquetMends",
            "PatternMends",
            "PlanMends",
            "ProtocolMends",
            "RangeSearch",
            "RewriteMends",
            "ScalarCallMends",
            "ScopeMends",
            "SharingMends",
            "SpillMends",
            "StageMends",
            "SubqueryMends",
            "SyntaxMends",
            "TextMends",
            "TiedKeys",
            "TransactionMends",
            "ValuesMends",
            "VarianceMends",
            "ViewMends",
            "WindowMends",
            "WindowSums",
            "WideningMends",
            "WriterMends",
            "ZoneMends");

    /** The packages that only the loader for attached catalogs has. It also has the classes that hold their mends. */
    private static final List<String> LAKE_PACKAGES =
            List.of("io/trino/orc/", "io/trino/plugin/iceberg/", "org/apache/iceberg/");

    private static final List<String> LAKE_CLASSES = List.of(
            "CommitMends",
            "CountMends",
            "DefaultMends",
            "ExpiryMends",
            "FieldMends",
            "HistoryMends",
            "IcebergMends",
            "LineageMends",
            "NamingMends",
            "OrcMends",
            "ReplacementMends",
            "SchemaMends",
            "ServiceMends",
            "ShortFileMends",
            "TruncationMends");

    private static final String MEND = "Ldev/weft/sql/spi/Mend;";
    private static final ClassDesc EARLIER_RELEASE = ClassDesc.of(EarlierRelease.class.getName());

    private final Map<String, List<Replacement>> ofEngine = byClass(replacements());

    /** Read on first use, so that a node without attached catalogs opens none of their jars. */
    private volatile Map<String, List<Replacement>> ofLake;

    /**
     * @param type of our method, whose first parameter is the handle on Trino's
     * @param since see {@link Mend#since}
     */
    public record Replacement(
            String trinosClass, String trinosMethod, ClassDesc owner, String name, MethodTypeDesc type, int since) {
        public boolean replaces(MethodModel method) {
            if (!method.methodName().equalsString(trinosMethod)
                    || method.flags().has(AccessFlag.BRIDGE)) {
                return false;
            }
            List<ClassDesc> theirs = parameters(method);
            List<ClassDesc> ours = type.dropParameterTypes(0, 1).parameterList();
            return theirs.size() == ours.size()
                    && IntStream.range(0, ours.size())
                            .allMatch(index -> ours.get(index).equals(theirs.get(index))
                                    || (ours.get(index).equals(CD_Object)
                                            && !theirs.get(index).isPrimitive()));
        }
    }

    public static void premain(String options, Instrumentation instrumentation) {
        instrumentation.addTransformer(new MendingAgent());
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] code) {
        if (name == null) {
            return null;
        }
        try {
            List<Replacement> replacements = mendsBeside(name, loader).get(name);
            return replacements == null ? null : mended(code, replacements);
        } catch (RuntimeException e) {
            // The JVM would take an exception for "load it as it is", and the node would give wrong answers.
            System.err.println("Cannot mend " + name + ": " + e);
            return new byte[] {0};
        }
    }

    private Map<String, List<Replacement>> mendsBeside(String name, ClassLoader loader) {
        for (String lakePackage : LAKE_PACKAGES) {
            if (name.startsWith(lakePackage)) {
                if (ofLake == null) {
                    ofLake = byClass(replacements(loader, "dev/weft/sql/lake/iceberg/", LAKE_CLASSES));
                }
                return ofLake;
            }
        }
        return ofEngine;
    }

    private static Map<String, List<Replacement>> byClass(List<Replacement> replacements) {
        return replacements.stream().collect(Collectors.groupingBy(Replacement::trinosClass));
    }

    static List<Replacement> replacements() {
        return replacements(MendingAgent.class.getClassLoader(), "dev/weft/sql/trino/mend/", MENDING_CLASSES);
    }

    private static List<Replacement> replacements(ClassLoader loader, String folder, List<String> classes) {
        return classes.stream()
                .flatMap(name -> replacementsIn(read(loader, folder + name)).stream())
                .toList();
    }

    public static List<Replacement> replacementsIn(ClassModel owner) {
        List<Replacement> all = new ArrayList<>();
        for (MethodModel method : owner.methods()) {
            Map<String, AnnotationValue> mend = mendOn(method);
            Optional.ofNullable((AnnotationValue.OfString) mend.get("value"))
                    .map(AnnotationValue.OfString::stringValue)
                    .map(target -> target.startsWith("/") ? target.substring(1) : "io/trino/" + target)
                    .ifPresent(target -> all.add(new Replacement(
                            target.substring(0, target.indexOf('.')),
                            target.substring(target.indexOf('.') + 1),
                            owner.thisClass().asSymbol(),
                            method.methodName().stringValue(),
                            method.methodTypeSymbol(),
                            mend.get("since") instanceof AnnotationValue.OfInt since ? since.intValue() : 0)));
        }
        return all;
    }

    /** @throws IllegalStateException unless each replacement fits exactly one method */
    static byte[] mended(byte[] code, List<Replacement> replacements) {
        ClassModel type = ClassFile.of().parse(code);
        for (Replacement replacement : replacements) {
            if (type.methods().stream().filter(replacement::replaces).count() != 1) {
                throw new IllegalStateException("Not exactly one method fits " + replacement);
            }
        }
        return ClassFile.of()
                .transformClass(
                        type,
                        (builder, element) -> replacements.stream()
                                .filter(replacement ->
                                        element instanceof MethodModel method && replacement.replaces(method))
                                .findFirst()
                                .ifPresentOrElse(
                                        replacement -> replace(builder, (MethodModel) element, replacement),
                                        () -> builder.with(element)));
    }

    /** Moves the code to a private method. The old name keeps its annotations, by which Trino finds its functions. */
    private static void replace(ClassBuilder builder, MethodModel method, Replacement replacement) {
        boolean isStatic = method.flags().has(AccessFlag.STATIC);
        ClassModel owner = method.parent().orElseThrow();
        boolean ofInterface = owner.flags().has(AccessFlag.INTERFACE);
        Kind staticKind = ofInterface ? Kind.INTERFACE_STATIC : Kind.STATIC;
        Kind virtualKind = ofInterface ? Kind.INTERFACE_VIRTUAL : Kind.VIRTUAL;
        DirectMethodHandleDesc original = MethodHandleDesc.ofMethod(
                isStatic ? staticKind : virtualKind,
                owner.thisClass().asSymbol(),
                replacement.trinosMethod() + "$unmended",
                method.methodTypeSymbol());
        builder.withMethod(
                original.methodName(),
                method.methodTypeSymbol(),
                ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC | (isStatic ? ClassFile.ACC_STATIC : 0),
                moved -> moved.with(method.code().orElseThrow()));
        builder.transformMethod(method, (kept, element) -> {
            if (element instanceof CodeModel) {
                kept.withCode(code -> call(code, method, original, replacement));
            } else {
                kept.with(element);
            }
        });
    }

    private static void call(
            CodeBuilder code, MethodModel method, DirectMethodHandleDesc original, Replacement replacement) {
        ClassDesc result = method.methodTypeSymbol().returnType();
        if (replacement.since() > 0) {
            code.loadConstant(replacement.since())
                    .invokestatic(EARLIER_RELEASE, "predates", MethodTypeDesc.of(CD_boolean, CD_int))
                    .ifThen(earlier -> {
                        loadArguments(earlier.ldc(original), method);
                        earlier.invokevirtual(CD_MethodHandle, "invokeExact", original.invocationType())
                                .return_(TypeKind.from(result));
                    });
        }
        loadArguments(code.ldc(original), method);
        code.invokestatic(replacement.owner(), replacement.name(), replacement.type());
        if (!result.equals(replacement.type().returnType())) {
            code.checkcast(result);
        }
        code.return_(TypeKind.from(result));
    }

    private static void loadArguments(CodeBuilder code, MethodModel method) {
        int slot = 0;
        for (ClassDesc parameter : parameters(method)) {
            code.loadLocal(TypeKind.from(parameter), slot);
            slot += TypeKind.from(parameter).slotSize();
        }
    }

    /** A method's parameters, after its receiver if it has one. */
    private static List<ClassDesc> parameters(MethodModel method) {
        MethodTypeDesc type = method.methodTypeSymbol();
        return method.flags().has(AccessFlag.STATIC)
                ? type.parameterList()
                : type.insertParameterTypes(
                                0, method.parent().orElseThrow().thisClass().asSymbol())
                        .parameterList();
    }

    /** The elements of a method's {@link Mend}, or none if it has none. */
    private static Map<String, AnnotationValue> mendOn(MethodModel method) {
        return method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .filter(annotation -> annotation.className().equalsString(MEND))
                .flatMap(annotation -> annotation.elements().stream())
                .collect(Collectors.toMap(element -> element.name().stringValue(), AnnotationElement::value));
    }

    private static ClassModel read(ClassLoader loader, String name) {
        try (InputStream file = loader.getResourceAsStream(name + ".class")) {
            return ClassFile.of().parse(file.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
