/** What a schedule is made of, and the executor carries out: tasks, and the views of values that they read and write. */
package dev.weft.planner.task;
