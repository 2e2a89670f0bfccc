package dev.weft.tensor.product;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.weft.tensor.raw.Raw;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.Vector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Writes the bytecode of a kernel that keeps many vectors in registers.
 *
 * <p>Only a local variable can live in a register, so such a kernel cannot loop over an array of vectors. Rather than
 * spell out dozens of variables for each shape and vector width, we run those loops when the kernel is written.
 */
final class KernelWriter {
    private static final ClassDesc FLOAT_VECTOR = describe(FloatVector.class);
    private static final ClassDesc INT_VECTOR = describe(IntVector.class);
    private static final ClassDesc VECTOR = describe(Vector.class);
    private static final ClassDesc MASK = describe(VectorMask.class);
    private static final ClassDesc RAW = describe(Raw.class);
    private static final ClassDesc SPECIES = describe(VectorSpecies.class);
    private static final ClassDesc SEGMENT = describe(MemorySegment.class);
    private static final ClassDesc ORDER = describe(ByteOrder.class);
    private static final ClassDesc VAR_HANDLE = describe(VarHandle.class);

    final CodeBuilder code;

    private KernelWriter(CodeBuilder code) {
        this.code = code;
    }

    /** Implements an interface that has one abstract method. */
    static <T> T implement(Class<T> type, String name, Consumer<KernelWriter> body) {
        Method method = Arrays.stream(type.getMethods())
                .filter(candidate -> Modifier.isAbstract(candidate.getModifiers()))
                .findFirst()
                .orElseThrow();
        MethodTypeDesc signature = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
        byte[] bytes = ClassFile.of()
                .build(
                        ClassDesc.of(type.getPackageName(), "Generated" + name),
                        builder -> builder.withInterfaceSymbols(describe(type))
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        ClassFile.ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody(
                                        method.getName(),
                                        signature,
                                        ClassFile.ACC_PUBLIC,
                                        code -> body.accept(new KernelWriter(code))));
        try {
            return type.cast(
                    MethodHandles.lookup().defineClass(bytes).getConstructor().newInstance());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot load the kernel " + name, e);
        }
    }

    private static ClassDesc describe(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }

    /** Stores the vector on the stack in a new variable, and returns its slot. */
    int keep() {
        int slot = code.allocateLocal(TypeKind.REFERENCE);
        code.astore(slot);
        return slot;
    }

    /** Copies a long variable into a new one, in such a way that accesses near that address need no bounds check. */
    int address(int variable) {
        code.lload(variable);
        return keepAddress();
    }

    /** Copies an {@link #address}, rounded down to a multiple of four in such a way that the JIT knows it. */
    int alignedAddress(int address) {
        code.lload(address).loadConstant((long) -Integer.BYTES).land();
        return keepAddress();
    }

    private int keepAddress() {
        int slot = code.allocateLocal(TypeKind.LONG);
        code.loadConstant(Raw.ADDRESS_MASK).land().lstore(slot);
        return slot;
    }

    /** Returns a new variable for {@code base + index * stride}, where the base and the stride are long variables. */
    int rowAddress(int base, int index, int stride) {
        code.lload(base).lload(stride).loadConstant((long) index).lmul().ladd();
        return keepAddress();
    }

    /** Returns a new variable for {@code address + index * bytes}, where the index is a small long variable and the size is a power of two. */
    int element(int address, int index, int bytes) {
        int slot = code.allocateLocal(TypeKind.LONG);
        code.lload(address)
                .lload(index)
                .loadConstant(Integer.numberOfTrailingZeros(bytes))
                .lshl()
                .ladd()
                .lstore(slot);
        return slot;
    }

    /**
     * Repeats the body until the address {@code at} is {@code end}, and at least once. The JIT cannot count such a loop,
     * so it does not peel it or nest it in another.
     */
    void repeatUntil(int at, int end, Runnable body) {
        Label top = code.newBoundLabel();
        body.run();
        // The low halves are enough, and a comparison of longs would leave its result in a register for the safepoint.
        code.lload(at).l2i().lload(end).l2i().if_icmpne(top);
    }

    /** Moves an {@link #address} by the long on the stack. */
    void advance(int address) {
        code.lload(address).ladd().loadConstant(Raw.ADDRESS_MASK).land().lstore(address);
    }

    void advanceByVariable(int address, int bytes) {
        code.lload(bytes);
        advance(address);
    }

    void advance(int address, long bytes) {
        code.loadConstant(bytes);
        advance(address);
    }

    /** Loads consecutive vectors into new variables. */
    int[] loadVectors(int address, long offset, int count) {
        int[] slots = new int[count];
        for (int i = 0; i < count; i++) {
            pushVector(address, offset + (long) i * Raw.VECTOR_BYTES);
            slots[i] = keep();
        }
        return slots;
    }

    private void pushVector(int address, long offset) {
        species();
        memory().lload(address).loadConstant(offset).ladd().getstatic(RAW, "ORDER", ORDER);
        code.invokestatic(
                FLOAT_VECTOR, "fromMemorySegment", MethodTypeDesc.of(FLOAT_VECTOR, SPECIES, SEGMENT, CD_long, ORDER));
    }

    /**
     * Pushes a vector that has the float at this address in every lane. A segment reads a float as an int and converts
     * it, which the JIT does not always fold away. So we spread the int.
     */
    void pushBroadcast(int address, long offset) {
        code.getstatic(RAW, "INTS", SPECIES);
        pushInt(address, offset);
        code.invokestatic(INT_VECTOR, "broadcast", MethodTypeDesc.of(INT_VECTOR, SPECIES, CD_int));
        code.invokevirtual(INT_VECTOR, "reinterpretAsFloats", MethodTypeDesc.of(FLOAT_VECTOR));
    }

    /**
     * Reads at an {@link #alignedAddress}. A plain read would go through a method that C2 does not have to inline,
     * and it leaves out the one that it meets just as the kernel outgrows its first budget. That single call spills all
     * the sums. An opaque read is the same instruction, and every method on its way must be inlined.
     */
    void pushInt(int address, long offset) {
        code.getstatic(RAW, "ALIGNED_INT", VAR_HANDLE);
        memory().lload(address).loadConstant(offset).ladd();
        code.invokevirtual(VAR_HANDLE, "getOpaque", MethodTypeDesc.of(CD_int, SEGMENT, CD_long));
    }

    /** Reads a long at an {@link #address} that is a multiple of eight, in the manner of {@link #pushInt}. */
    void pushLong(int address) {
        code.getstatic(RAW, "ALIGNED_LONG", VAR_HANDLE);
        memory().lload(address).loadConstant((long) -Long.BYTES).land();
        code.invokevirtual(VAR_HANDLE, "getOpaque", MethodTypeDesc.of(CD_long, SEGMENT, CD_long));
    }

    /** Loads consecutive vectors of ints, from a fixed address, into new variables. */
    int[] loadInts(long address, int count) {
        int[] slots = new int[count];
        for (int i = 0; i < count; i++) {
            code.getstatic(RAW, "INTS", SPECIES);
            memory().loadConstant(address + (long) i * Raw.VECTOR_BYTES).getstatic(RAW, "ORDER", ORDER);
            code.invokestatic(
                    INT_VECTOR, "fromMemorySegment", MethodTypeDesc.of(INT_VECTOR, SPECIES, SEGMENT, CD_long, ORDER));
            slots[i] = keep();
        }
        return slots;
    }

    /** Pushes the lanes that a vector of ints selects from two vectors, whose lanes are numbered consecutively. */
    void pushPicked(int picks, int first, int second) {
        code.aload(picks);
        code.aload(first).invokevirtual(FLOAT_VECTOR, "reinterpretAsInts", MethodTypeDesc.of(INT_VECTOR));
        code.aload(second).invokevirtual(FLOAT_VECTOR, "reinterpretAsInts", MethodTypeDesc.of(INT_VECTOR));
        code.invokevirtual(INT_VECTOR, "selectFrom", MethodTypeDesc.of(INT_VECTOR, VECTOR, VECTOR));
        code.invokevirtual(INT_VECTOR, "reinterpretAsFloats", MethodTypeDesc.of(FLOAT_VECTOR));
    }

    /** Pushes a vector times a float variable. */
    void pushScaled(int vector, int factor) {
        code.aload(vector).fload(factor).invokevirtual(FLOAT_VECTOR, "mul", MethodTypeDesc.of(FLOAT_VECTOR, CD_float));
    }

    /** Pushes a vector with +0 in the lanes whose magnitude is below a float variable. */
    void pushFlushed(int vector, int smallest) {
        code.aload(vector).fconst_0();
        code.aload(vector).invokevirtual(FLOAT_VECTOR, "abs", MethodTypeDesc.of(FLOAT_VECTOR));
        code.fload(smallest).invokevirtual(FLOAT_VECTOR, "lt", MethodTypeDesc.of(MASK, CD_float));
        code.invokevirtual(FLOAT_VECTOR, "blend", MethodTypeDesc.of(FLOAT_VECTOR, CD_float, MASK));
    }

    /** Loads consecutive vectors of ints, from an {@link #address}, into new variables. */
    int[] loadIntVectors(int address, int count) {
        int[] slots = loadVectors(address, 0, count);
        for (int i = 0; i < count; i++) {
            code.aload(slots[i]).invokevirtual(FLOAT_VECTOR, "reinterpretAsInts", MethodTypeDesc.of(INT_VECTOR));
            slots[i] = keep();
        }
        return slots;
    }

    /** Adds to the bits of a variable's floats, and then keeps only some of those bits. */
    void round(int vector, int added, int kept) {
        MethodTypeDesc binary = MethodTypeDesc.of(INT_VECTOR, VECTOR);
        code.aload(vector).invokevirtual(FLOAT_VECTOR, "reinterpretAsInts", MethodTypeDesc.of(INT_VECTOR));
        code.aload(added).invokevirtual(INT_VECTOR, "add", binary);
        code.aload(kept).invokevirtual(INT_VECTOR, "and", binary);
        code.invokevirtual(INT_VECTOR, "reinterpretAsFloats", MethodTypeDesc.of(FLOAT_VECTOR));
        code.astore(vector);
    }

    /** Turns -0 into +0 in some variables, by adding +0. */
    void dropSignsOfZeros(int[] vectors) {
        for (int vector : vectors) {
            code.aload(vector).fconst_0().invokevirtual(FLOAT_VECTOR, "add", MethodTypeDesc.of(FLOAT_VECTOR, CD_float));
            code.astore(vector);
        }
    }

    /** Stops the JIT from moving later loads ahead of earlier ones. On x86 this takes no instruction. */
    void keepLoadsInOrder() {
        code.invokestatic(VAR_HANDLE, "acquireFence", MTD_void);
    }

    /** Pushes the difference of two variables' ints, converted to floats. */
    void pushDifferenceAsFloats(int first, int second) {
        ClassDesc conversion = describe(VectorOperators.Conversion.class);
        code.aload(first).aload(second).invokevirtual(INT_VECTOR, "sub", MethodTypeDesc.of(INT_VECTOR, VECTOR));
        code.getstatic(describe(VectorOperators.class), "I2F", conversion).iconst_0();
        code.invokevirtual(INT_VECTOR, "convert", MethodTypeDesc.of(VECTOR, conversion, CD_int))
                .checkcast(FLOAT_VECTOR);
    }

    /** Calls a method such as {@code add} on the floats on the stack, with those of a variable. */
    void combine(String method, int vector) {
        code.aload(vector).invokevirtual(FLOAT_VECTOR, method, MethodTypeDesc.of(FLOAT_VECTOR, VECTOR));
    }

    /** Replaces a, b and c on the stack with {@code a * b + c}. */
    void fma() {
        code.invokevirtual(FLOAT_VECTOR, "fma", MethodTypeDesc.of(FLOAT_VECTOR, VECTOR, VECTOR));
    }

    /** Writes the vector on the stack to memory. */
    void store(int address, long offset) {
        memory().lload(address).loadConstant(offset).ladd().getstatic(RAW, "ORDER", ORDER);
        code.invokevirtual(FLOAT_VECTOR, "intoMemorySegment", MethodTypeDesc.of(CD_void, SEGMENT, CD_long, ORDER));
    }

    private CodeBuilder species() {
        return code.getstatic(RAW, "FLOATS", SPECIES);
    }

    private CodeBuilder memory() {
        return code.getstatic(RAW, "ALL", SEGMENT);
    }
}
