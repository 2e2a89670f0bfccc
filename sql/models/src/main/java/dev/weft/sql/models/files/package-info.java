/** Models in the formats of other tools: export to safetensors and ONNX, and import from safetensors. */
package dev.weft.sql.models.files;
