package dev.weft.cluster.rpc;

/**
 * A named call with JSON records for its request and response. Declare it once, as a constant that both sides share.
 * {@code Void} stands for nothing, and its value is null.
 */
public record Endpoint<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
