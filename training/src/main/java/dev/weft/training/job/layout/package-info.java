/** Which nodes a job uses and with what shares: the planner's view of the cluster, and what the nodes show of their speed. */
package dev.weft.training.job.layout;
