"""Forms beliefs about who will fail, from the results of builds."""
