package dev.weft.acceptance.documents;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.trino.mend.MendingAgent;
import dev.weft.sql.trino.mend.MendingAgent.Replacement;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.util.Textifier;
import org.objectweb.asm.util.TraceMethodVisitor;

/**
 * A mend as a built jar has it.
 *
 * @param fault the elements of its {@link Fault}, if it has one
 * @param sameAs the mend that its {@link Fault.SameAs} names, or its own name
 */
record BuiltMend(Replacement replacement, Map<String, String> fault, String sameAs) {
    static List<BuiltMend> in(Path jar) throws IOException {
        List<BuiltMend> mends = new ArrayList<>();
        try (var classes = new JarFile(jar.toFile())) {
            for (JarEntry entry : Collections.list(classes.entries())) {
                if (entry.getName().endsWith(".class")) {
                    ClassModel owner =
                            ClassFile.of().parse(classes.getInputStream(entry).readAllBytes());
                    MendingAgent.replacementsIn(owner).forEach(replacement -> mends.add(of(replacement, owner)));
                }
            }
        }
        mends.sort(Comparator.comparing(mend -> mend.replacement.owner().displayName()));
        return mends;
    }

    private static BuiltMend of(Replacement replacement, ClassModel owner) {
        MethodModel method = owner.methods().stream()
                .filter(candidate -> candidate.methodName().equalsString(replacement.name())
                        && candidate.methodTypeSymbol().equals(replacement.type()))
                .collect(onlyElement());
        return new BuiltMend(
                replacement,
                elements(method, Fault.class),
                elements(method, Fault.SameAs.class).getOrDefault("value", nameOf(replacement)));
    }

    private static Map<String, String> elements(MethodModel method, Class<?> annotation) {
        return method.findAttribute(Attributes.runtimeInvisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .filter(found -> found.className().equalsString(annotation.descriptorString()))
                .map(Annotation::elements)
                .flatMap(List::stream)
                .collect(Collectors.toMap(
                        element -> element.name().stringValue(),
                        element -> ((AnnotationValue.OfString) element.value()).stringValue()));
    }

    private static String nameOf(Replacement replacement) {
        return replacement.owner().displayName() + "." + replacement.name();
    }

    String name() {
        return nameOf(replacement);
    }

    /** The wrapped method, spelled as in the annotation. */
    String target() {
        return ("/" + replacement.trinosClass()).replace("/io/trino/", "") + "." + replacement.trinosMethod();
    }

    /** A hash of the instructions of the wrapped method and of its lambdas, which a change elsewhere in its class leaves as it is. */
    String hash(ClassLoader libraries) {
        byte[] code = read(libraries, replacement.trinosClass() + ".class");
        String descriptor = ClassFile.of().parse(code).methods().stream()
                .filter(replacement::replaces)
                .collect(onlyElement())
                .methodType()
                .stringValue();
        var type = new ClassNode();
        new ClassReader(code).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        var text = new Textifier();
        for (MethodNode method : type.methods) {
            if (method.name.equals(replacement.trinosMethod()) && method.desc.equals(descriptor)
                    || method.name.startsWith("lambda$" + replacement.trinosMethod() + "$")) {
                method.accept(new TraceMethodVisitor(text));
            }
        }
        String instructions = text.getText().toString().replaceAll("(lambda\\$\\w+)\\$\\d+", "$1");
        return Hashing.sha256().hashString(instructions, UTF_8).toString().substring(0, 16);
    }

    private static byte[] read(ClassLoader libraries, String name) {
        try (InputStream file = libraries.getResourceAsStream(name)) {
            return file.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
