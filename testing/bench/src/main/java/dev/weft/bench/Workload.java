package dev.weft.bench;

import java.util.Collections;
import java.util.List;

/** The main job at each size: twelve weight layers, ten of them wide, with 256 inputs and 16 classes. */
enum Workload {
    DESK(8, 2048, 4096, 125),
    RACK(25, 6110, 8192, 1000),
    QUARTER(100, 12_234, 8192, 250),
    FULL(400, 24_482, 8192, 250),
    TARGET(400, 24_482, 8192, 250),
    THOUSAND(997, 24_482, 8192, 250);

    static final int INPUTS = 256;
    static final int CLASSES = 16;
    private static final int HIDDEN_LAYERS = 11;

    final int workers;
    final int width;
    final int batch;
    final int megabytesPerWorker;

    Workload(int workers, int width, int batch, int megabytesPerWorker) {
        this.workers = workers;
        this.width = width;
        this.batch = batch;
        this.megabytesPerWorker = megabytesPerWorker;
    }

    static List<Integer> hidden(int width) {
        return Collections.nCopies(HIDDEN_LAYERS, width);
    }

    static long parameters(List<Integer> hidden) {
        long parameters = 0;
        long inputs = INPUTS;
        for (int width : hidden) {
            parameters += (inputs + 1) * width;
            inputs = width;
        }
        return parameters + (inputs + 1) * CLASSES;
    }
}
