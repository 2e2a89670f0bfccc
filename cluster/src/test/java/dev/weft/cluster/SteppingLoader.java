package dev.weft.cluster;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.regex.Pattern;

/**
 * Loads Ratis and this module a second time, with a call of {@link DiskSteps#step} before each call that changes or syncs
 * a file. Ratis makes its own paths, so no file system can be put under it.
 */
final class SteppingLoader extends ClassLoader {
    /** The ports and their addresses are handed out by one copy of their classes. */
    private static final Pattern RELOADED = Pattern.compile(
            "org\\.apache\\.ratis\\.(?!thirdparty|proto\\.).*|dev\\.weft\\.cluster\\.(?!TestPorts|rpc\\.Address$).*");

    private static final Pattern STEP = Pattern.compile("java/nio/channels/FileChannel\\.(open|write|force|truncate)"
            + "|java/nio/file/Files\\.(move|delete|deleteIfExists|createDirectories|newOutputStream)"
            + "|java/io/RandomAccessFile\\.write");

    SteppingLoader() {
        super(SteppingLoader.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!RELOADED.matcher(name).matches()) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded == null ? findClass(name) : loaded;
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = withSteps(in.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private byte[] withSteps(byte[] original) {
        ClassFile files =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.defaultResolver()
                        .orElse(ClassHierarchyResolver.ofResourceParsing(getParent()))));
        ClassTransform addSteps = ClassTransform.transformingMethodBodies(
                method -> method.code().stream()
                        .flatMap(code -> code.elementStream())
                        .anyMatch(element -> element instanceof InvokeInstruction call && isStep(call)),
                (code, element) -> {
                    if (element instanceof InvokeInstruction call && isStep(call)) {
                        code.ldc(call.name().stringValue())
                                .invokestatic(
                                        ClassDesc.of(DiskSteps.class.getName()),
                                        "step",
                                        MethodTypeDesc.of(CD_void, CD_String));
                    }
                    code.with(element);
                });
        return files.transformClass(files.parse(original), addSteps);
    }

    private static boolean isStep(InvokeInstruction call) {
        return STEP.matcher(call.owner().asInternalName() + "." + call.name().stringValue())
                .matches();
    }
}
