/** What a job's driver and the nodes' agents say to each other. Every message may be repeated or overtaken safely. */
package dev.weft.training.job.protocol;
