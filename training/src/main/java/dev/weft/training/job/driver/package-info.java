/** The leading gateway's side of training: it carries out what {@code steering} decides, and tells it what happened. */
package dev.weft.training.job.driver;
