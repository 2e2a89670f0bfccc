/** Models, their training data, the jobs that train them, their committed versions, and scoring. */
package dev.weft.training;
