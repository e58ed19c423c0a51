/**
 * What only serves to find and protect first answers, also those that earlier releases saved. A change here can lose
 * one.
 */
@NullMarked
package dev.knotwork.code.firstanswer;

import org.jspecify.annotations.NullMarked;
