/** Pure rules that judge a record against the promises. */
package dev.weft.faults.check;
