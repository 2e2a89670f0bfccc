# Scoring took another type, and encoded it differently

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `ScriptsTest` (`feed/input-types.sql`)

**How it showed.** Trained on timestamps and given the same local times with a zone, the accuracy fell from 1.00 to 0.42.

**Cause.** Without a `TRANSFORM`, only the kinds of the two types were compared.

**Fix.** `FittedTypes` says which types mean the same. Scoring converts any other as a `TRANSFORM` does, or refuses it, and `TRAIN` refuses it.

**Cost.** An input that passed only by luck, such as a map for an array, is refused.
