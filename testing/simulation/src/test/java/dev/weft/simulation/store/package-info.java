/**
 * Tests that the store loses no file. The catalog and the membership around it are models that are as slow and stale as
 * their contracts allow, and the disks fail their syncs and rot.
 */
package dev.weft.simulation.store;
