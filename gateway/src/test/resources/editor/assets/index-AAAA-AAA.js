alert("$1</script><!--");
