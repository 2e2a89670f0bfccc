/** Training jobs. {@link dev.weft.trainer.job.Training} is the way in. */
package dev.weft.trainer.job;
