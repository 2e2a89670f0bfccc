/**
 * The leading gateway's side of training: it carries out what {@code control.JobStateMachine} decides, and tells it
 * what happened.
 */
package dev.weft.training.job.driver;
