/** What becomes of a job's result, and the statements that restore, clone, tag and publish versions. */
package dev.weft.training.job.publish;
