package dev.weft.tensor;

/** Switches for trials in the simulator, given as -Dx.NAME=NUMBER. The next commit removes them. */
public final class Exp {
    private Exp() {}

    public static double get(String key, double otherwise) {
        return Double.parseDouble(System.getProperty("x." + key, "" + otherwise));
    }
}
