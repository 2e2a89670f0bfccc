package dev.weft.training.input;

/**
 * What a run is expected to spend on its input.
 *
 * @param sourceRows how many rows a pass has
 * @param spoolBytes of the largest spool, before its second copy
 * @param firstSeconds until the first batch is ready
 * @param laterSeconds the time that later scans take from training, which goes on beside them
 */
public record SamplingForecast(long sourceRows, long scans, long spoolBytes, double firstSeconds, double laterSeconds) {
    public static final SamplingForecast NONE = new SamplingForecast(0, 0, 0, 0, 0);
}
