/** Each node's side of training: it runs the executor as far as the driver permits, saves versions and reports. */
package dev.weft.training.job.agent;
