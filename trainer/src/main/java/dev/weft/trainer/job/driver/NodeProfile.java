package dev.weft.trainer.job.driver;

import dev.weft.cluster.rpc.Address;
import dev.weft.trainer.exec.Profile;

/** What one node has done in a job's latest epoch. */
public record NodeProfile(Address node, Profile profile) {}
