/** Translates a model's encoding and its {@code PREDICT} into an ONNX graph. */
package dev.weft.sql.models.files.onnx;
