# The console and model files

## The console asks in SQL

A console needs nodes, jobs, losses, tiles and traffic, and must show each user only what they may see. It could have had
endpoints of its own, each repeating the access rules, or be a client like any other. It is a client. All but the traffic were
already tables; `system.traffic` was added, from a count of bytes on each link, and is of use without the console too. The price
is a few small queries a second for each visible page. A loop rests twice as long as its last query took, so a struggling
gateway gets fewer.

The pages are public and hold no data. Letting the browser's own dialog ask for the password would have been less code, but the
browser would then attach it to a POST that any other site makes to `/v1/statement`. So the page keeps the password in a variable.

Charts are uPlot's: one file, no dependencies, no build step, and it works under a content policy that forbids all else. The
picture of the nodes is plain SVG, since no chart type fits it.

## Export runs on the gateway, from the operators

A client could read `m.weights` and write the file, but it would need the bound program and the encoding as well, and the blocks
would travel as Base64 in JSON, in no order. The gateway has all three, and can pin a version for as long as the download lasts.

ONNX is made from the scoring step's operators rather than from the options of the standard network. There are only six kinds, so
this is hardly longer, and hand-written programs export too. Protocol Buffers' library wants a field's bytes in memory; a
writer of 50 lines that knows lengths in advance lets the weights stream.

## An import is a version, not a program

An option such as `initial_weights = 'file'`, read by iteration 0, would put files into the pure algebra and the executor. Instead
the import commits version 0 itself, and training continues from it as from any other. If both its copies are lost, a job
recomputes version 0 from the seed, finds another fingerprint, and fails, as it should.

A model's encoding is fitted to its own rows, so another cluster's weights would meet other means and, worse, categories in other
positions, with no error. The file therefore carries the encoding, and an import adopts it.
