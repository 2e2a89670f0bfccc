# A model of embedded keys alone learned nothing

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `AwkwardColumnsTest.anInputIsLearnedAlone`

**How it showed.** With a customer and a product that decide the label, R² was 0.000 after ten epochs.

**Cause.** Vectors and biases started at zero, so every ReLU sat at 0, where it has no slope.

**Fix.** `StandardNetwork` draws the first layer's biases if the model has embeddings.

**Cost.** New models with embeddings have other bits. A model that is stuck keeps its program, and must be created again.
