# The short path

A lookup cost 40 ms of processor time, in a flat profile. So a gateway now keeps its plan, and runs that on one thread. [The design page](../training/README.md#shortcuts) says how.
