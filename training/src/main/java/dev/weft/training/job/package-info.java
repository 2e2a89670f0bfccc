/** Training jobs. {@link dev.weft.training.job.TrainingService} is the way in. */
package dev.weft.training.job;
